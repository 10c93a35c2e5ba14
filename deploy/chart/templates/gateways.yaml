{{- if .Values.clusterId }}
{{- $labels := include "huddle.labels" (dict "Release" .Release "component" "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  trafficDistribution: PreferClose
  selector: {{- $labels | nindent 4 }}
  ports: [{name: redis, port: 6379}, {name: http, port: 6480}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-gateways
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
{{- /* A pod can't read its node's zone, so each zone has its own Deployment. */}}
{{- range $place, $zone := .Values.zones }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-gateway-zone{{ $place }}
spec:
  replicas: {{ divf $.Values.gateway.replicas (len $.Values.zones) | ceil | int }}
  # The zones roll together, so each gateway stays until its successor is ready.
  strategy: {rollingUpdate: {maxUnavailable: 0}}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
      zone: {{ $zone | quote }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
        zone: {{ $zone | quote }}
    spec: {{- include "huddle.pod" $ | nindent 6 }}
      # After the delay, a gateway takes up to two deadlines and 5 s to answer what it has begun.
      terminationGracePeriodSeconds: {{ add $.Values.gateway.stopDelaySeconds 30 }}
      nodeSelector:
        {{ $.Values.zoneLabel }}: {{ $zone | quote }}
      containers:
        - name: gateway {{- include "huddle.container" $ | nindent 10 }}
          args:
            - gateway {{- include "huddle.args" $ | nindent 12 }}
            - --cluster-id={{ $.Values.clusterId }}
            - --seeds={{ include "huddle.founders" (dict "Release" $.Release) }}
            - --domain={{ $zone }}
            - --listen=0.0.0.0:6379
            - --http=0.0.0.0:6480
            - --password-file=/etc/huddle/passwords/clients
            - --operator-password-file=/etc/huddle/passwords/operator
            {{- if $.Values.gateway.tls }}
            - --tls-certificate=/etc/huddle/certs/gateway.pem
            - --tls-key=/etc/huddle/certs/gateway.key
            {{- end }}
            {{- range $.Values.gateway.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: redis, containerPort: 6379}, {name: http, containerPort: 6480}]
          readinessProbe: {{ include "huddle.readiness" (ternary "HTTPS" "HTTP" $.Values.gateway.tls) }}
          lifecycle: {preStop: {sleep: {seconds: {{ $.Values.gateway.stopDelaySeconds }}}}}
          resources: {{ toJson $.Values.gateway.resources }}
          volumeMounts: {{- include "huddle.mounts" $ | nindent 12 }}
{{- end }}
{{- end }}
