# docs/kubernetes.md explains the chart.

image:
  # Where you have pushed what `make image` builds. Required.
  repository: ""
  # The default is the chart's version.
  tag: ""
  pullSecrets: []

# A new cluster's description, as in docs/configuration.md. It is read once, so later changes are made with commands.
cluster:
  # The number of authority Pods, and of sink Pods: 3 or 5.
  replicas: 3
  # At least one is required.
  services: []

authority:
  storage: 20Gi
  resources: {requests: {cpu: "1", memory: 4Gi}, limits: {memory: 4Gi}}
sink:
  storage: 100Gi
  resources: {requests: {cpu: "1", memory: 8Gi}, limits: {memory: 8Gi}}
edge:
  replicas: 3
  storage: 1Gi
  resources: {requests: {cpu: "1", memory: 2Gi}, limits: {memory: 2Gi}}
  serviceType: ClusterIP
  serviceAnnotations: {}

# The volumes' class. It must honour fsync, and should have volumeBindingMode: WaitForFirstConsumer.
storageClass: ""
# The label of machines that fail together. It must have three values. In one zone, use kubernetes.io/hostname.
zoneLabel: topology.kubernetes.io/zone
clusterDomain: cluster.local
nodeSelector: {}
tolerations: []
priorityClassName: ""
podAnnotations: {}

# How the nodes and the keeper reach cluster.archive.
archive:
  # The name of a Secret whose keys become variables, such as AWS_ACCESS_KEY_ID.
  secret: ""
  # A volume that all can write, such as {nfs: {server: files, path: /fence}}. It is mounted at /archive.
  volume: {}

# Makes the new cluster a restored one.
restore:
  # The flags of `rootfence init`, such as [--restore-from=s3://acme-fence/production, --old-nodes-stopped].
  flags: []
  # The content of the lost cluster's trust.json.
  trust: ""
