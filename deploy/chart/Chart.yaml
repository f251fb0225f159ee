apiVersion: v2
name: rootfence
description: A revocation fence for fleets of delegated AI agents
version: 0.8.0
appVersion: 0.8.0
kubeVersion: ">= 1.30.0-0"
