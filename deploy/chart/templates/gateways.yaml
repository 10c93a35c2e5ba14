{{- if .Values.clusterId }}
{{- $labels := include "huddle.labels" (dict "Release" .Release "component" "gateway") }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports: [{name: redis, port: 6379}, {name: http, port: 6480}]
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-gateway
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec: {{- include "huddle.pod" . | nindent 6 }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: {{ .Values.zoneLabel }}
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: gateway {{- include "huddle.container" . | nindent 10 }}
          args:
            - gateway {{- include "huddle.args" . | nindent 12 }}
            - --cluster-id={{ .Values.clusterId }}
            - --seeds={{ include "huddle.founders" (dict "Release" .Release) }}
            - --listen=0.0.0.0:6379
            - --http=0.0.0.0:6480
            - --password-file=/etc/huddle/passwords/clients
            - --operator-password-file=/etc/huddle/passwords/operator
            {{- range .Values.gateway.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports: [{name: redis, containerPort: 6379}, {name: http, containerPort: 6480}]
          resources: {{ toJson .Values.gateway.resources }}
          volumeMounts: {{- include "huddle.mounts" . | nindent 12 }}
{{- end }}
