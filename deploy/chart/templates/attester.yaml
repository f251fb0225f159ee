{{- $this := list $ "attester" }}
{{- $urls := list }}
{{- range until (int .Values.cluster.replicas) }}
{{- $urls = append $urls (printf "https://%s-authority-%d.%s:7400" $.Release.Name . (include "rootfence.domain" $)) }}
{{- end }}
apiVersion: apps/v1
kind: Deployment
metadata: {{ include "rootfence.metadata" $this }}
spec:
  # A deleted Pod's last state is seen only by those who are watching, so one watches while the other is replaced.
  replicas: 2
  selector:
    matchLabels: {{ include "rootfence.labels" $this }}
  template:
    {{- include "rootfence.pod" $this | nindent 4 }}
      topologySpreadConstraints:
        - topologyKey: {{ .Values.zoneLabel }}
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{ include "rootfence.labels" $this }}
      containers:
        - name: attester
          {{- include "rootfence.container" . | nindent 10 }}
          resources: {requests: {cpu: 20m, memory: 64Mi}}
          args:
            - kubernetes
            - attest
            {{- include "rootfence.apiFlags" . | nindent 12 }}
          # It stays to attest the exits that it has just seen, since a holder counts as silent only after 6 s.
          lifecycle: {preStop: {sleep: {seconds: 10}}}
          env:
            - {name: ROOTFENCE_CLUSTER, value: {{ join "," $urls | quote }}}
            - {name: ROOTFENCE_KEY, valueFrom: {secretKeyRef: {name: {{ .Release.Name }}-attester, key: key}}}
            - {name: SSL_CERT_FILE, value: /etc/rootfence/ca.pem}
          volumeMounts: [{name: trust, mountPath: /etc/rootfence, readOnly: true}]
      volumes: [{name: trust, secret: {secretName: {{ .Release.Name }}-trust}}]
