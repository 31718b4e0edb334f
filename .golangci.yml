version: "2"
run:
  build-tags:
    - libav
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - depguard
    - errorlint
    - funlen
    - gocognit
    - gocritic
    - intrange
    - lll
    - modernize
    - nolintlint
    - revive
    - unconvert
    - unparam
    - usetesting
  settings:
    # docs/architecture.md explains these rules. A trailing $ leaves out subpackages.
    depguard:
      rules:
        media:
          list-mode: lax
          files: ["**/internal/media/**"]
          deny:
            - pkg: github.com/dimora/playhead/internal/encoder
        messages:
          list-mode: lax
          files: ["**/api/**", "**/internal/claim/**"]
          deny:
            - pkg: github.com/dimora/playhead/internal/encoder
            - pkg: github.com/dimora/playhead/internal/source
        roles:
          list-mode: lax
          files: ["**/internal/gateway/**", "**/internal/scheduler/**", "**/internal/store/**", "**/internal/worker/**", "!$test", "!**/schedulertest/**"]
          deny:
            - pkg: github.com/dimora/playhead/internal/gateway$
            - pkg: github.com/dimora/playhead/internal/scheduler$
            - pkg: github.com/dimora/playhead/internal/store$
            - pkg: github.com/dimora/playhead/internal/worker$
    funlen:
      lines: 70
      statements: -1
    gocognit:
      min-complexity: 25
    lll:
      line-length: 130
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    presets:
      - std-error-handling
    rules:
      # The pointer checks that cgo generates compare 0 with 0.
      - path: /libav/
        text: dupSubExpr
    paths:
      - node_modules
formatters:
  enable:
    - gofmt
    - goimports
  settings:
    goimports:
      local-prefixes:
        - github.com/dimora/playhead
