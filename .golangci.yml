version: "2"

run:
  build-tags: [external]
  allow-parallel-runners: true

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - misspell
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    # Imports point downward only: each layer lists the layers that it may import. Tests may import any.
    depguard:
      rules:
        core:
          files: ["**/internal/core/**", "!$test", "!**/internal/core/**/*test/*"]
          list-mode: lax
          deny: &internal [{pkg: github.com/coralreel/coralreel/internal, desc: imports point downward only}]
          allow:
            - &core github.com/coralreel/coralreel/internal/core
        platform:
          files: ["**/internal/platform/**", "!$test", "!**/internal/platform/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [&platform github.com/coralreel/coralreel/internal/platform]
        storage:
          files: ["**/internal/storage/**", "!$test", "!**/internal/storage/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, &storage github.com/coralreel/coralreel/internal/storage]
        transport:
          files: ["**/internal/transport/**", "!$test", "!**/internal/transport/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, &transport github.com/coralreel/coralreel/internal/transport]
        datapath:
          files: ["**/internal/datapath/**", "!$test", "!**/internal/datapath/**/*test/*", "!**/simulation/mutate/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, *storage, *transport, &datapath github.com/coralreel/coralreel/internal/datapath]
        control:
          files: ["**/internal/control/**", "!$test", "!**/internal/control/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, *transport, &control github.com/coralreel/coralreel/internal/control]
        api:
          files: ["**/internal/api/**", "!$test", "!**/internal/api/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, *storage, *transport, *datapath, *control, &api github.com/coralreel/coralreel/internal/api]
        node:
          files: ["**/internal/node/**", "!$test", "!**/internal/node/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, *storage, *transport, *datapath, *control, *api]
        archive:
          files: ["**/internal/archive/**", "!$test", "!**/internal/archive/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform]
        s3:
          files: ["**/internal/s3/**", "!$test", "!**/internal/s3/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, github.com/coralreel/coralreel/internal/storage/cache, github.com/coralreel/coralreel/internal/s3]
        tools:
          files: ["**/internal/tools/**", "!$test", "!**/internal/tools/**/*test/*"]
          list-mode: lax
          deny: *internal
          allow: [*core, *platform, *control, &tools github.com/coralreel/coralreel/internal/tools]
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets: [common-false-positives, std-error-handling]
    rules:
      # Test helpers read and close the body, then return the response for its headers.
      - path: _test\.go
        linters: [bodyclose]

formatters:
  enable: [gofmt]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
