#!/bin/sh
# The store in /var/lib/hoptrace is kept, after a purge too.
set -e
if [ "$1" = remove ] && [ -d /run/systemd/system ]; then
  systemctl disable --now hoptrace-controller.service hoptrace-collector.service hoptrace-agent-linux.service hoptrace-agent-ovs.service
fi
