# Sources are relative to the release directory that build.sh assembles.
name: hoptrace
version: ${VERSION}
arch: ${ARCHITECTURE}
section: net
priority: optional
maintainer: hoptrace maintainers
description: |
  On-demand tracer for packet loss in overlay networks
  hoptrace names the virtual switch, router, link or rule that drops one
  tenant's traffic. This package has the controller, the collector, the
  agents, the command-line client and the lab.
depends: [passwd]
umask: 0o022
contents:
  - {src: bin/*, dst: /usr/bin/}
  - {src: systemd/*, dst: /usr/lib/systemd/system/}
  # A change to one of these files, even of a comment, makes dpkg stop and ask on each machine that has edited it.
  - {src: config/*, dst: /etc/hoptrace/, type: config|noreplace}
  - {src: alerts.yaml, dst: /usr/share/hoptrace/alerts.yaml}
  - {src: dashboard.json, dst: /usr/share/hoptrace/dashboard.json}
  - {src: hoptrace.lua, dst: /usr/share/hoptrace/hoptrace.lua}
  - {src: CHANGELOG.md, dst: /usr/share/doc/hoptrace/CHANGELOG.md}
  - {src: scenarios/*.yaml, dst: /usr/share/hoptrace/scenarios/}
  - {src: scenarios, dst: /usr/share/doc/hoptrace/scenarios, type: tree}
  - {src: README.md, dst: /usr/share/doc/hoptrace/README.md}
  - {src: CONTRIBUTING.md, dst: /usr/share/doc/hoptrace/CONTRIBUTING.md}
  - {src: SECURITY.md, dst: /usr/share/doc/hoptrace/SECURITY.md}
  - {src: docs, dst: /usr/share/doc/hoptrace/docs, type: tree}
  - {src: proto, dst: /usr/share/doc/hoptrace/proto, type: tree}
scripts:
  postinstall: debian/postinstall.sh
  preremove: debian/preremove.sh
