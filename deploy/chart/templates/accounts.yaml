{{- range $role := list "authority" "sink" "edge" "keeper" "attester" }}
{{- $metadata := include "rootfence.metadata" (list $ $role) }}
---
apiVersion: v1
kind: ServiceAccount
metadata: {{ $metadata }}
{{- if ne $role "edge" }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{ $metadata }}
rules:
  {{- if eq $role "attester" }}
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
  {{- else if eq $role "keeper" }}
  - {apiGroups: [""], resources: [secrets], verbs: [create]}
  - apiGroups: [""]
    resources: [secrets]
    verbs: [get, patch]
    resourceNames:
      {{- range list "directory" "bootstrap" "authority" "sink" "edge" "attester" "operator" "trust" }}
      - {{ $.Release.Name }}-{{ . }}
      {{- end }}
  {{- else }}
  - {apiGroups: [""], resources: [secrets], verbs: [get, patch], resourceNames: [{{ $.Release.Name }}-bootstrap]}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{ $metadata }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $.Release.Name }}-{{ $role }}}
subjects: [{kind: ServiceAccount, name: {{ $.Release.Name }}-{{ $role }}, namespace: {{ quote $.Release.Namespace }}}]
{{- end }}
{{- end }}
