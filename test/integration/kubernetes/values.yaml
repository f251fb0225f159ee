image: {repository: rootfence}
storageClass: zonal
cluster:
  archive: {location: /archive/fence}
  services:
    - {name: payments, handler: payments, partitions: 3}
archive:
  volume: {persistentVolumeClaim: {claimName: archive}}
