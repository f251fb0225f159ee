{{- $this := list $ "keeper" }}
{{- $domain := include "rootfence.domain" . }}
{{- if gt (len .Release.Name) 42 }}
{{- fail "the release's name is too long for its Pods' labels; use at most 42 characters" }}
{{- end }}

{{- $services := list }}
{{- range .Values.cluster.services }}
{{- $guarded := and .external (not (or .handler .listener .upstream)) }}
{{- $builtIn := has .handler (list "http" "payments" "tickets" "generic" "upstream") }}
{{- if or .isolated .nodes (not (or $guarded $builtIn)) }}
{{- fail (printf "the service %s needs nodes of its own, and the chart has only shared sinks" .name) }}
{{- end }}
{{- $services = append $services .name }}
{{- else }}
{{- fail "cluster.services is empty; describe at least one service" }}
{{- end }}

{{- /* Each Pod is described as a machine and a zone. The scheduler keeps them apart. */}}
{{- $machines := list }}
{{- range $role, $runs := dict "authority" (list "authority") "sink" $services }}
{{- range until (int $.Values.cluster.replicas) }}
{{- $host := printf "%s-%s-%d.%s" $.Release.Name $role . $domain }}
{{- $machines = append $machines (dict "host" $host "zone" (printf "pod-%d" .) "runs" $runs) }}
{{- end }}
{{- end }}
{{- $fixed := dict "version" 1 "dataDir" "/var/lib/rootfence" "machines" $machines "edges" 0 "edgeUrl" (include "rootfence.url" .) }}
{{- $description := merge $fixed .Values.cluster | toPrettyJson }}

{{- $installed := lookup "v1" "ConfigMap" .Release.Namespace (printf "%s-keeper" .Release.Name) }}
{{- if and $installed (lookup "v1" "Secret" .Release.Namespace (printf "%s-trust" .Release.Name)) }}
{{- if ne $installed.data.values (toJson .Values.cluster) }}
{{- fail (printf "the cluster exists, so a change under `cluster` would have no effect; use a command such as `rootfence service add --shared`, and keep these values: %s" $installed.data.values) }}
{{- end }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata: {{ include "rootfence.metadata" $this }}
data:
  values: {{ toJson .Values.cluster | quote }}
  description.json: {{ quote $description }}
  lost-trust.json: {{ quote .Values.restore.trust }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {{ include "rootfence.metadata" $this }}
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector:
    matchLabels: {{ include "rootfence.labels" $this }}
  template:
    {{- include "rootfence.pod" $this | nindent 4 }}
      containers:
        - name: keeper
          {{- include "rootfence.container" . | nindent 10 }}
          resources: {requests: {cpu: 50m, memory: 128Mi}}
          args:
            - kubernetes
            - keep
            - --description=/etc/rootfence/description.json
            - --dir=/tmp/cluster
            {{- include "rootfence.apiFlags" . | nindent 12 }}
            {{- range until (int .Values.edge.replicas) }}
            - --edge={{ $.Release.Name }}-edge-{{ . }}.{{ $domain }}
            {{- end }}
            {{- range .Values.restore.flags }}
            - {{ quote . }}
            {{- end }}
            {{- if .Values.restore.trust }}
            - --trust=/etc/rootfence/lost-trust.json
            {{- end }}
          # These are for the commands that operators run here.
          env:
            - {name: ROOTFENCE_CLUSTER, value: /tmp/cluster/cluster.json}
            - {name: HOME, value: /tmp}
          {{- include "rootfence.archiveAndMounts" . | nindent 10 }}
            - {name: description, mountPath: /etc/rootfence, readOnly: true}
            - {name: memory, mountPath: /tmp}
      {{- include "rootfence.archiveAndVolumes" . | nindent 6 }}
        - {name: description, configMap: {name: {{ .Release.Name }}-keeper}}
        - {name: memory, emptyDir: {medium: Memory}}
