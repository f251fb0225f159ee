# Agents call this one.
apiVersion: v1
kind: Service
metadata:
  name: {{ quote .Release.Name }}
  namespace: {{ quote .Release.Namespace }}
  labels: {{ include "rootfence.labels" (list $ "edge") }}
  annotations: {{ toJson .Values.edge.serviceAnnotations }}
spec:
  type: {{ .Values.edge.serviceType }}
  selector: {{ include "rootfence.labels" (list $ "edge") }}
  ports: [{name: https, port: 443, targetPort: https}]
---
# This one gives each Pod a name that outlasts its address.
apiVersion: v1
kind: Service
metadata: {{ include "rootfence.metadata" (list $ "pods") }}
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: rootfence, app.kubernetes.io/instance: {{ quote .Release.Name }}}
