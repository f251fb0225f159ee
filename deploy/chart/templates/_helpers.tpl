{{/* The templates with a role take a list: the top context, and the role. */}}

{{- define "rootfence.labels" -}}
{{- $ := first . -}}
{app.kubernetes.io/name: rootfence, app.kubernetes.io/instance: {{ quote $.Release.Name }}, app.kubernetes.io/component: {{ last . }}}
{{- end }}

{{- define "rootfence.metadata" -}}
{name: {{ (first .).Release.Name }}-{{ last . }}, namespace: {{ quote (first .).Release.Namespace }}, labels: {{ include "rootfence.labels" . }}}
{{- end }}

{{/* What follows a Pod's name in its host name. */}}
{{- define "rootfence.domain" -}}
{{ .Release.Name }}-pods.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "rootfence.url" -}}
{{ .Values.cluster.edgeUrl | default (printf "https://%s.%s.svc.%s" .Release.Name .Release.Namespace .Values.clusterDomain) }}
{{- end }}

{{- define "rootfence.apiFlags" -}}
- --apiserver=https://kubernetes.default.svc
- --release={{ .Release.Name }}
{{- end }}

{{/* A Pod's template, up to its containers and volumes. */}}
{{- define "rootfence.pod" -}}
{{- $ := first . -}}
{{- $role := last . -}}
metadata:
  labels: {{ include "rootfence.labels" . }}
  annotations: {{ toJson $.Values.podAnnotations }}
spec:
  serviceAccountName: {{ $.Release.Name }}-{{ $role }}
  # The processes that take agents' calls get no token.
  automountServiceAccountToken: {{ not (has $role (list "sink" "edge")) }}
  enableServiceLinks: false
  imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
  nodeSelector: {{ toJson $.Values.nodeSelector }}
  tolerations: {{ toJson $.Values.tolerations }}
  priorityClassName: {{ quote $.Values.priorityClassName }}
  # A proxy lets its calls end first, which can take 70 s. An edge needs 7 s more, for its preStop and its last callers.
  terminationGracePeriodSeconds: 95
  securityContext:
    runAsNonRoot: true
    fsGroup: 65532
    fsGroupChangePolicy: OnRootMismatch
    seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "rootfence.container" -}}
image: "{{ required "set image.repository to where you have pushed the image" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}"
terminationMessagePolicy: FallbackToLogsOnError
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* Ends with a list of volume mounts, which the caller continues. */}}
{{- define "rootfence.archiveAndMounts" -}}
{{- with .Values.archive.secret -}}
envFrom: [{secretRef: {name: {{ quote . }}}}]
{{ end -}}
volumeMounts:
  {{- if .Values.archive.volume }}
  - {name: archive, mountPath: /archive}
  {{- end }}
{{- end }}

{{/* Begins a list of volumes. */}}
{{- define "rootfence.archiveAndVolumes" -}}
volumes:
  {{- with .Values.archive.volume }}
  - {{ merge (dict "name" "archive") . | toJson }}
  {{- end }}
{{- end }}
