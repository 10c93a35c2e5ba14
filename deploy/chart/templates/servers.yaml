{{- $labels := include "huddle.labels" (dict "Release" .Release "component" "server") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-servers
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A server becomes ready only once it has reached its peers.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports: [{name: data, port: 7400}, {name: peer, port: 7401}, {name: http, port: 7402}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-servers
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- range $place, $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-zone{{ $place }}
spec:
  serviceName: {{ $.Release.Name }}-servers
  replicas: {{ $.Values.server.perZone }}
  ordinals: {start: {{ mul $place 1000 }}}
  podManagementPolicy: Parallel
  # The zones would otherwise restart together, and stop their cells.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      zone: {{ $zone | quote }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        zone: {{ $zone | quote }}
    spec: {{- include "huddle.pod" $ | nindent 6 }}
      # A server that stops waits up to two minutes for a follower to catch up.
      terminationGracePeriodSeconds: 135
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ $zone | quote }}
      containers:
        - name: server {{- include "huddle.container" $ | nindent 10 }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: ORDINAL, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
          args:
            - server {{- include "huddle.args" $ | nindent 12 }}
            - --id=$(ORDINAL)
            - --domain={{ $zone }}
            - --coordinators={{ include "huddle.founders" (dict "Release" $.Release "withIds" true) }}
            - --founders={{ mul (len $.Values.zones) $.Values.server.perZone }}
            - --founding-capacity={{ $.Values.server.capacity }}
            - --dir=/var/lib/huddle/data
            - --listen=0.0.0.0:7400
            - --peer-listen=0.0.0.0:7401
            - --http=0.0.0.0:7402
            - --advertise=$(POD).{{ include "huddle.serversDomain" $ }}:7400
            - --peer-advertise=$(POD).{{ include "huddle.serversDomain" $ }}:7401
            - --password-file=/etc/huddle/passwords/metrics
            {{- range $.Values.server.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: data, containerPort: 7400}, {name: peer, containerPort: 7401}, {name: http, containerPort: 7402}]
          readinessProbe: {{ include "huddle.readiness" "HTTP" }}
          resources: {{ toJson $.Values.server.resources }}
          volumeMounts: {{- include "huddle.mounts" $ | nindent 12 }}
            - {name: data, mountPath: /var/lib/huddle}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.server.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $.Values.server.disk }}}}
{{- end }}
