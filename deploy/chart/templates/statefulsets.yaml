{{- range $role := list "authority" "sink" "edge" }}
{{- $this := list $ $role }}
{{- $name := printf "%s-%s" $.Release.Name $role }}
{{- $values := get $.Values $role }}
{{- $isNode := ne $role "edge" }}
{{- $replicas := ternary $.Values.cluster.replicas $.Values.edge.replicas $isNode | int }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{ include "rootfence.metadata" $this }}
spec:
  serviceName: {{ $.Release.Name }}-pods
  replicas: {{ $replicas }}
  # No node is ready until its peers run. Updates still take one Pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{ include "rootfence.labels" $this }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ quote $values.storage }}}}
        {{- with $.Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
  template:
    {{- include "rootfence.pod" $this | nindent 4 }}
      topologySpreadConstraints:
        - topologyKey: {{ $.Values.zoneLabel }}
          maxSkew: 1
          labelSelector:
            matchLabels: {{ include "rootfence.labels" $this }}
      {{- if not $isNode }}
          whenUnsatisfiable: ScheduleAnyway
      {{- else }}
          whenUnsatisfiable: DoNotSchedule
          minDomains: 3
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "rootfence.labels" $this }}
      initContainers:
        - name: bootstrap
          {{- include "rootfence.container" $ | nindent 10 }}
          resources: {{ toJson $values.resources }}
          args:
            - kubernetes
            - bootstrap
            - --config=/etc/rootfence/$(POD)/node.json
            {{- include "rootfence.apiFlags" $ | nindent 12 }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          {{- include "rootfence.archiveAndMounts" $ | nindent 10 }}
            - {name: config, mountPath: /etc/rootfence, readOnly: true}
            - {name: data, mountPath: /var/lib/rootfence}
            - {name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
      {{- end }}
      containers:
        - name: {{ $role }}
          {{- include "rootfence.container" $ | nindent 10 }}
          resources: {{ toJson $values.resources }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ROOTFENCE_CONTAINER, valueFrom: {fieldRef: {fieldPath: metadata.uid}}}
            - {name: ROOTFENCE_MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: RUNTIME_DIRECTORY, value: /run/rootfence}
          ports: [{name: https, containerPort: 7400}]
          readinessProbe: {httpGet: {scheme: HTTPS, port: 7400, path: /readyz}, periodSeconds: 2, timeoutSeconds: 2}
          {{- if $isNode }}
          # A node has no liveness probe: after a restart it could have to wait for a member that is down.
          args: [serve, --config=/etc/rootfence/$(POD)/node.json]
          {{- include "rootfence.archiveAndMounts" $ | nindent 10 }}
          {{- else }}
          args: [edge, --config=/etc/rootfence/$(POD)/edge.json]
          # An edge opens its port only once a node has answered.
          startupProbe: {httpGet: {scheme: HTTPS, port: 7400, path: /healthz}, periodSeconds: 2, failureThreshold: 1800}
          livenessProbe: {httpGet: {scheme: HTTPS, port: 7400, path: /healthz}, timeoutSeconds: 10, failureThreshold: 6}
          # It goes on serving until the Service has stopped sending it connections.
          lifecycle: {preStop: {sleep: {seconds: 5}}}
          volumeMounts:
          {{- end }}
            - {name: config, mountPath: /etc/rootfence, readOnly: true}
            - {name: data, mountPath: /var/lib/rootfence}
            - {name: runtime, mountPath: /run/rootfence}
            {{- if ne $role "authority" }}
            - {name: large-bodies, mountPath: /tmp}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            {{- end }}
      {{- if $isNode }}
      {{- include "rootfence.archiveAndVolumes" $ | nindent 6 }}
        - name: account
          projected:
            sources:
              - serviceAccountToken: {path: token}
              - configMap: {name: kube-root-ca.crt}
              - downwardAPI: {items: [{path: namespace, fieldRef: {fieldPath: metadata.namespace}}]}
      {{- else }}
      volumes:
      {{- end }}
        # This outlives a container, but not its machine. So a process that was only killed rejoins without every peer.
        - {name: runtime, emptyDir: {medium: Memory}}
        {{- if ne $role "authority" }}
        - {name: large-bodies, emptyDir: {}}
        - {name: credentials, secret: {secretName: {{ $.Release.Name }}-credentials, optional: true, defaultMode: 0440}}
        {{- end }}
        - name: config
          secret:
            secretName: {{ $name }}
            defaultMode: 0440
            items:
              {{- range $i := until $replicas }}
              {{- range ternary (list "keys" "state" "node") (list "keys" "edge") $isNode }}
              - {key: {{ $role }}-{{ $i }}.{{ . }}.json, path: {{ $name }}-{{ $i }}/{{ . }}.json}
              {{- end }}
              {{- end }}
{{- end }}
