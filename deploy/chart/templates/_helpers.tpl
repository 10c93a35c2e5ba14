{{/* The peer address of the first server of each of the first three zones, with its id if `withIds`. */}}
{{- define "huddle.founders" -}}
{{- range $place, $id := list 0 1000 2000 -}}
{{ if $place }},{{ end }}{{ if $.withIds }}{{ $id }}={{ end -}}
{{ $.Release.Name }}-zone{{ $place }}-{{ $id }}.{{ include "huddle.serversDomain" $ }}:7401
{{- end -}}
{{- end }}

{{- define "huddle.serversDomain" -}}
{{ .Release.Name }}-servers.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "huddle.labels" -}}
app.kubernetes.io/name: huddle
app.kubernetes.io/instance: {{ .Release.Name }}
app.kubernetes.io/component: {{ .component }}
{{- end }}

{{- define "huddle.pod" -}}
# Huddle reads options from variables named HUDDLE_*, as Kubernetes may name a service's.
enableServiceLinks: false
automountServiceAccountToken: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
volumes:
  - {name: certs, secret: {secretName: {{ .Values.certsSecret | quote }}}}
  - {name: passwords, secret: {secretName: {{ .Values.passwordsSecret | quote }}}}
{{- end }}

{{- define "huddle.container" -}}
image: {{ .Values.image | quote }}
securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
{{- end }}

{{/* It takes the scheme. */}}
{{- define "huddle.readiness" -}}
{httpGet: {path: /ready, port: http, scheme: {{ . }}}, periodSeconds: 2, timeoutSeconds: 2}
{{- end }}

{{- define "huddle.args" -}}
- --cluster={{ .Release.Namespace }}-{{ .Release.Name }}
- --certs=/etc/huddle/certs
- --log-format=json
{{- end }}

{{- define "huddle.mounts" -}}
- {name: certs, mountPath: /etc/huddle/certs, readOnly: true}
- {name: passwords, mountPath: /etc/huddle/passwords, readOnly: true}
{{- end }}
