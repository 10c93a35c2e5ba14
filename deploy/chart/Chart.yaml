apiVersion: v2
name: huddle
description: A replicated key-value store that moves what is read together onto the same servers
version: 0.8.0
appVersion: 0.8.0
# A server's id is its pod's ordinal, and each zone's ordinals start elsewhere.
kubeVersion: ">=1.31.0-0"
