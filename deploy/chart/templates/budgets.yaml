{{- range list "authority" "sink" "edge" "attester" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{ include "rootfence.metadata" (list $ .) }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "rootfence.labels" (list $ .) }}
{{- end }}
