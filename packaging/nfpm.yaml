name: smalti
version: ${VERSION}
arch: ${GOARCH}
section: net
maintainer: The Smalti Authors
description: Object store whose metadata runs on a leaderless replicated log
homepage: https://github.com/mosaic-lens/smalti
license: Apache-2.0
depends: [passwd]
contents:
  - {src: dist/smalti, dst: /usr/bin/smalti}
  - {src: packaging/*.service, dst: /lib/systemd/system/}
  - {src: packaging/smalti-generator, dst: /lib/systemd/system-generators/smalti-generator, file_info: {mode: 0755}}
  - {src: packaging/alerts.yml, dst: /usr/share/smalti/alerts.yml}
  - {src: packaging/nginx.conf, dst: /usr/share/smalti/nginx.conf}
  - {src: packaging/haproxy.cfg, dst: /usr/share/smalti/haproxy.cfg}
  - {src: packaging/dashboard.json, dst: /usr/share/smalti/dashboard.json}
  # The manual keeps the layout of the repository, so that its links and images work.
  - {src: "*.md", dst: /usr/share/doc/smalti/}
  - {src: docs, dst: /usr/share/doc/smalti/docs, type: tree}
  - {src: /usr/share/smalti, dst: /usr/share/doc/smalti/packaging, type: symlink}
  - {src: LICENSE, dst: /usr/share/doc/smalti/copyright}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm
