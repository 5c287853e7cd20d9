version: v2
modules:
  - path: .
    excludes: [clients, examples]
