# Index of bugs

Each file describes its bug at the time it was written, so a part that it calls open may have been fixed since. The [known issues](../../docs/known-issues.md) are the bugs that are open now.

## Background of the known issues

These share a test with a known issue. Most were fixed in part.

- [agent-outage-voids-wildcard-trace](agent-outage-voids-wildcard-trace.md): A router without its agent voided every healthy trace of a wildcard
- [bucket-404-duplicates-keys](bucket-404-duplicates-keys.md): An index without lost traces took their keys as new
- [bucket-404-hides-traces](bucket-404-hides-traces.md): A plain 404 from a proxy emptied lists
- [buffer-ttl-filter-blames-link](buffer-ttl-filter-blames-link.md): A trace lost whole buffers at a TTL filter, and named the link
- [capture-on-bridge-blames-healthy-host](capture-on-bridge-blames-healthy-host.md): A capture on a bridge made a healthy host drop every packet
- [changed-bucket-url-strands-segments](changed-bucket-url-strands-segments.md): Segments stayed in the old bucket after a change of the URL, and nothing showed it
- [check-misses-unmarkable-buffers](check-misses-unmarkable-buffers.md): `hoptrace check` passed a TTL with which TCP buffers get no marks
- [cut-collector-accuses-switch-at-deadline](cut-collector-accuses-switch-at-deadline.md): A collector that is cut off accuses a switch at a short deadline
- [down-bystander-erases-drop-reason](down-bystander-erases-drop-reason.md): A port that is down erases the reason of a drop at another port
- [downgrade-leaves-foreign-program](downgrade-leaves-foreign-program.md): After going back to 0.4.0, the agent names no nftables rule
- [failed-restore-fills-disk](failed-restore-fills-disk.md): The segments of a failed restore left no space for the next
- [flood-to-gateway-blames-gateway](flood-to-gateway-blames-gateway.md): A flood for a NIC that was down named the gateway
- [flood-to-gateway-clears-down-port](flood-to-gateway-clears-down-port.md): A flood for a NIC that was down gave `no_loss`
- [flood-to-gateway-hides-denial](flood-to-gateway-hides-denial.md): A flood to the only gateway hides its denial
- [fragmentation-offload-loss-cleared](fragmentation-offload-loss-cleared.md): The loss of datagrams with fragmentation offload was cleared
- [healthy-migration-inconclusive](healthy-migration-inconclusive.md): A lossless migration voided the whole sample
- [k28-never-loads](k28-never-loads.md): A controller never finished loading a nearly full store
- [linux-single-query-reply-missed](linux-single-query-reply-missed.md): A Linux agent misses the reply to a single query
- [majority-of-wrong-clocks-moves-deadlines](majority-of-wrong-clocks-moves-deadlines.md): Wrong wall clocks on most controllers move deadlines
- [mark-drops-slow-flow-after-mtu-falls](mark-drops-slow-flow-after-mtu-falls.md): After the underlay's MTU fell, marks dropped a slow flow's full-size packets
- [mark-misses-flow-cache](mark-misses-flow-cache.md): A mark made a packet miss the flow cache of Open vSwitch
- [mtu-falls-during-trace-blames-link](mtu-falls-during-trace-blames-link.md): A link was named for packets that their marks took above a fallen MTU
- [old-receiver-loses-buffer-marks](old-receiver-loses-buffer-marks.md): `hoptrace check` passed an agent of 0.4.0, which reads no mark of a buffer
- [ovn-denial-without-drop-event](ovn-denial-without-drop-event.md): On OVN, an ACL that rejects or logs was never named
- [ovn-early-replies-not-marked](ovn-early-replies-not-marked.md): The denial of an idle flow's first replies could give `no_loss`
- [ovn-log-meter-blamed-as-rate-limit](ovn-log-meter-blamed-as-rate-limit.md): The meter of an ACL's log is named as a rate limit
- [ovs-mtu-outlives-its-agent](ovs-mtu-outlives-its-agent.md): Open vSwitch kept a measured MTU for as long as its agent was stopped
- [program-or-action-reads-mark-bits](program-or-action-reads-mark-bits.md): An eBPF program or an action of Open vSwitch changed a marked packet's fate
- [refused-verdict-replaced](refused-verdict-replaced.md): One refusal replaced a proven verdict by an inconclusive one
- [released-backup-restarts-retention](released-backup-restarts-retention.md): Traces from a backup of 0.2.0 are kept for a whole further retention
- [removed-controller-stops-restored-cluster](removed-controller-stops-restored-cluster.md): A removed controller stopped a restored cluster
- [reordered-fragments-give-no-loss](reordered-fragments-give-no-loss.md): A flow whose later fragments were all denied got `no_loss`
- [retention-ignores-outages](retention-ignores-outages.md): Traces did not age while no controller ran
- [retention-refuses-without-a-fault](retention-refuses-without-a-fault.md): `hoptrace-lab run retention` can exit 1 on three cores
- [second-rerun-of-wildcard-keeps-nic](second-rerun-of-wildcard-keeps-nic.md): The second rerun of a wildcard keeps its NIC for another flow
- [single-query-through-load-balancer](single-query-through-load-balancer.md): The denied reply to a single query through a load balancer is not named
- [slow-backends-inconclusive](slow-backends-inconclusive.md): A healthy flow over 20 backends that arm slowly was often inconclusive
- [small-cap-wildcard-inconclusive](small-cap-wildcard-inconclusive.md): A healthy wildcard is often inconclusive with a cap of 20
- [trace-outlives-transfer-of-unlisted-receiver](trace-outlives-transfer-of-unlisted-receiver.md): A trace went on after its receiver changed tenant

## The others

- [agent-start-drops-guest-packets](agent-start-drops-guest-packets.md): The agent's first start dropped guests' packets
- [agents-take-any-grant](agents-take-any-grant.md): A collector's key can mark any flow beyond any cap
- [anonymous-chain-rule-has-no-text](anonymous-chain-rule-has-no-text.md): A rule in an anonymous chain could not be found from the verdict
- [answered-host-pings-blame-healthy-host](answered-host-pings-blame-healthy-host.md): A host's answered pings named that host
- [any-source-hides-denied-download](any-source-hides-denied-download.md): A wildcard got `no_loss` while a stream with other addresses was denied
- [any-source-marks-other-tenants-replies](any-source-marks-other-tenants-replies.md): With `*` as the source, a trace behind a NAT marked other tenants' replies
- [archiver-spreads-damage](archiver-spreads-damage.md): One flipped bit on the archiver changed a trace on all controllers
- [attachment-restarts-with-collector](attachment-restarts-with-collector.md): Each change of owner started the attachment period again
- [audit-and-simulation-failures](audit-and-simulation-failures.md): Failures of the audit and of fresh simulated schedules
- [audit-entries-lost-after-removal](audit-entries-lost-after-removal.md): Audit entries were lost after the removal of the audit file
- [audit-entries-not-synced](audit-entries-not-synced.md): A power failure could lose audit entries
- [audit-file-torn-after-full-disk](audit-file-torn-after-full-disk.md): A full disk left a torn line in the audit file
- [audit-omits-backup-restore-and-page](audit-omits-backup-restore-and-page.md): Backups, restores and refusals on the page were not audited
- [audit-omits-unanswered-writes](audit-omits-unanswered-writes.md): A write whose client disconnected took effect without an audit entry
- [backend-capture-gives-no-traffic](backend-capture-gives-no-traffic.md): A tuple from a load balancer's backend got advice that could not help
- [backend-replies-of-other-flow-marked](backend-replies-of-other-flow-marked.md): Behind a load balancer, a trace marked the replies of another flow
- [backlog-overflow-blames-link](backlog-overflow-blames-link.md): A host's full receive backlog was blamed on the link
- [backup-fails-during-upgrade](backup-fails-during-upgrade.md): `backup` did not fail over during an upgrade
- [backup-hangs-at-cut-off-controller](backup-hangs-at-cut-off-controller.md): `hoptrace backup` hung at a controller without a quorum
- [backup-refused-after-restore-by-released](backup-refused-after-restore-by-released.md): Backups were refused after a restore by 0.2.0
- [backup-replaces-link-or-pipe](backup-replaces-link-or-pipe.md): `backup` replaced a link or a pipe, and reported success
- [batch-aborts-at-admission-limit](batch-aborts-at-admission-limit.md): A batch at the admission limit aborted on a healthy cluster
- [batch-claims-block-interactive-trace](batch-claims-block-interactive-trace.md): 64 batch traces blocked an interactive one over VXLAN
- [batch-probes-starve-interactive-probes](batch-probes-starve-interactive-probes.md): Batch traces took an interactive trace's probes
- [blocked-bridge-port-has-no-site](blocked-bridge-port-has-no-site.md): A bridge's port that does not forward had no site
- [boot-wait-clears-early-outage](boot-wait-clears-early-outage.md): An outage just after a boot gave `no_loss`
- [bridge-mtu-drop-has-no-reason](bridge-mtu-drop-has-no-reason.md): A frame above the MTU of a bridge port had no reason
- [brief-delay-hides-later-stripping](brief-delay-hides-later-stripping.md): One delayed mark turned `mark_lost` into `mark_unverified`
- [brief-takeover-gives-unsampled-loss](brief-takeover-gives-unsampled-loss.md): A brief takeover gave `unsampled_loss` on the link to the old router
- [briefly-slow-stripping-link-named](briefly-slow-stripping-link-named.md): A lossless link that strips marks and is briefly slow was named
- [bucket-loss-unnoticed](bucket-loss-unnoticed.md): Objects that a bucket had lost were noticed only by a read
- [bucket-segment-stays-lost](bucket-segment-stays-lost.md): A segment that was copied back stayed lost
- [bucket-server-loses-its-port](bucket-server-loses-its-port.md): The S3 server of a test once did not start
- [bursty-connection-gives-no-loss](bursty-connection-gives-no-loss.md): `no_loss` while a bursty connection lost every packet
- [busy-gateway-undersampled](busy-gateway-undersampled.md): `no_loss` although the busiest gateway denied 4.5% of its packets
- [busy-rtnl-stalls-receiver](busy-rtnl-stalls-receiver.md): A healthy host was called stalled while the kernel's RTNL lock was held
- [calico-default-deny-called-explicit-rule](calico-default-deny-called-explicit-rule.md): Calico's default deny was named as an explicit rule
- [cancellation-accuses-reachable-switch](cancellation-accuses-reachable-switch.md): A cancellation accused a switch that another driver reached
- [cancellation-during-owner-lookup](cancellation-during-owner-lookup.md): A cancelled trace blamed the inventory for a packet that had just been delivered
- [chained-restores-miss-segments](chained-restores-miss-segments.md): A restore ignored the segments of a cluster that was restored twice
- [checker-misses-short-pauses](checker-misses-short-pauses.md): The checker called a true `sample_incomplete` untrue
- [checkpoint-rejections-unbounded](checkpoint-rejections-unbounded.md): A checkpoint could outgrow etcd's request limit
- [checks-that-could-not-fail](checks-that-could-not-fail.md): Checks gained allowances after they failed
- [client-ignores-revocations](client-ignores-revocations.md): The command line sent its token to a revoked controller
- [clock-behind-expires-traces](clock-behind-expires-traces.md): Traces that were decided while the clocks were behind expired early
- [clock-steps-in-turn-end-traces](clock-steps-in-turn-end-traces.md): Clock steps on one controller after another ended traces
- [codel-drop-has-no-reason](codel-drop-has-no-reason.md): A drop by fq_codel had no reason
- [collector-descriptor-limit-accuses-switch](collector-descriptor-limit-accuses-switch.md): A collector without file descriptors accused healthy switches
- [collector-key-opens-external-etcd](collector-key-opens-external-etcd.md): A collector's key opened an external etcd
- [collector-misses-moved-controllers](collector-misses-moved-controllers.md): A collector did not follow a controller to a new address
- [collector-never-loads-directory](collector-never-loads-directory.md): A collector never loaded the switch directory
- [collector-restart-hides-dropped-burst](collector-restart-hides-dropped-burst.md): A restart hid the loss of a burst
- [collector-runs-out-of-descriptors](collector-runs-out-of-descriptors.md): A collector ran out of file descriptors
- [collectors-change-primary-under-overload](collectors-change-primary-under-overload.md): Overloaded controllers made the collectors change their primary every second
- [compact-claim-marks-other-vms-replies](compact-claim-marks-other-vms-replies.md): Two traces behind one NAT marked each other's replies
- [compact-traces-exhaust-memory](compact-traces-exhaust-memory.md): Traces of one flow over VXLAN took quadratic memory
- [compaction-outruns-backup](compaction-outruns-backup.md): Backups failed by compaction at half of the quota
- [competing-marks-pass-for-unmarked-loss](competing-marks-pass-for-unmarked-loss.md): Two traces of one flow named a link that dropped only marks
- [complete-counts-omit-last-lost-burst](complete-counts-omit-last-lost-burst.md): Complete counts omitted the loss of a last burst
- [complete-counts-omit-packets](complete-counts-omit-packets.md): `counts_complete` for counts that omitted up to 30% of the period
- [concurrent-imports-skip-removal-check](concurrent-imports-skip-removal-check.md): Concurrent imports skipped the removal check
- [concurrent-revocations-lost](concurrent-revocations-lost.md): Concurrent `certs revoke` commands lost confirmed revocations
- [congested-link-fails-mtu-check](congested-link-fails-mtu-check.md): A full queue passed for a lower MTU
- [cookie-is-the-api-token](cookie-is-the-api-token.md): The page's cookie was the API token
- [copied-authority-file-refuses-collectors](copied-authority-file-refuses-collectors.md): An agent of 0.2.0 refuses collectors after it gets a copy of a new authority's file
- [copy-at-other-switch-decides-fate](copy-at-other-switch-decides-fate.md): A copy at another switch was taken for the packet
- [corruption-at-runtime-no-alert](corruption-at-runtime-no-alert.md): A corruption under a running controller raised no alert
- [counted-loss-dated-at-next-mark](counted-loss-dated-at-next-mark.md): `unsampled_loss` gave a time at which nothing was lost
- [counts-do-not-sum-after-reboot](counts-do-not-sum-after-reboot.md): Unused IDs were counted as discovery packets
- [crash-at-first-start](crash-at-first-start.md): One crash during the first start left a cluster that never formed
- [csv-padded-comment-refused](csv-padded-comment-refused.md): A CSV comment was refused once a spreadsheet had saved it
- [cut-collector-lists-healthy-switches](cut-collector-lists-healthy-switches.md): Healthy switches were listed as unreachable for 2 s
- [damaged-archiver-stalls-archive](damaged-archiver-stalls-archive.md): One damaged log entry stopped the whole cluster's archive
- [damaged-controller-hangs-at-exit](damaged-controller-hangs-at-exit.md): A controller that had found its database damaged did not exit
- [damaged-manifest-deletes-segment](damaged-manifest-deletes-segment.md): One flipped bit in a manifest deleted every copy of a segment
- [damaged-marks-end-discovery](damaged-marks-end-discovery.md): Damaged marks of another trace ended discovery
- [damaged-request-frees-its-key](damaged-request-frees-its-key.md): The idempotency key of a trace with a lost request was taken as new
- [damaged-request-omitted-from-lists](damaged-request-omitted-from-lists.md): A filtered list silently omitted a trace whose request was damaged
- [dead-ecmp-link-never-named](dead-ecmp-link-never-named.md): A dead ECMP link was not named if the flow had more than 32 connections
- [dead-link-of-many-clients-not-named](dead-link-of-many-clients-not-named.md): A dead link was not named if each client address sent one packet
- [dead-link-with-jitter-not-named](dead-link-with-jitter-not-named.md): A link that failed completely was not named if it had reordered packets
- [dead-member-voids-large-group](dead-member-voids-large-group.md): A dead member of a large failover group withheld every link into it
- [dead-peer-blames-sender](dead-peer-blames-sender.md): A dead host was reported as a fault of the healthy sender
- [dead-reply-link-behind-nat](dead-reply-link-behind-nat.md): A link that lost every reply was not named for a wildcard behind a NAT
- [dead-router-voids-lossy-links](dead-router-voids-lossy-links.md): One dead router kept the lossy links of its networks from being named
- [declared-standby-of-unhinted-switch-ignored](declared-standby-of-unhinted-switch-ignored.md): The declared standby of a switch that no hint named was ignored
- [delivered-elsewhere-omits-port](delivered-elsewhere-omits-port.md): `delivered_elsewhere` did not name the port
- [deliveries-at-one-host-credited-to-one-nic](deliveries-at-one-host-credited-to-one-nic.md): Deliveries to two NICs of one host were credited to one
- [denial-unproven-after-lease-expires](denial-unproven-after-lease-expires.md): A logged denial was not named after an outage that outlasts the rules' lease
- [denied-flow-to-other-vm-left-the-cloud](denied-flow-to-other-vm-left-the-cloud.md): A denied flow to another VM's floating IP gave `no_loss`
- [denied-fragments-name-no-rule](denied-fragments-name-no-rule.md): A rule that dropped fragments was not named
- [denied-port-scan-counted-as-lost-replies](denied-port-scan-counted-as-lost-replies.md): A denied port scan counted as lost replies
- [descriptor-limit-rejects-valid-tokens](descriptor-limit-rejects-valid-tokens.md): A controller that could not open its token file answered valid tokens with 401
- [destination-returns-unwatched](destination-returns-unwatched.md): The replies of a destination that migrated back were not watched
- [directory-exceeds-message-limit](directory-exceeds-message-limit.md): An accepted inventory ended every collector's session
- [discovery-restarts-idle-window](discovery-restarts-idle-window.md): With per-trace arming, the time before the first packet was added to the window
- [discovery-takes-slow-sample](discovery-takes-slow-sample.md): Discovery took nearly all marks of a slow wildcard
- [down-bridge-port-delivered-elsewhere](down-bridge-port-delivered-elsewhere.md): A bridge port that was down gave `delivered_elsewhere`
- [down-port-called-forwarding-database](down-port-called-forwarding-database.md): The only guest's down port was called a stale forwarding entry
- [down-port-makes-marks-dump-fdb](down-port-makes-marks-dump-fdb.md): Each mark reads a bridge's whole forwarding database
- [down-routed-bridge-called-full-queue](down-routed-bridge-called-full-queue.md): A stopped guest behind a routed bridge was called a full queue
- [down-switch-ends-healthy-trace](down-switch-ends-healthy-trace.md): A switch without its management network ended a healthy trace
- [down-underlay-blames-link](down-underlay-blames-link.md): An underlay interface that was set down named the link
- [downgrade-shows-other-tenants-vm](downgrade-shows-other-tenants-vm.md): A controller of 0.4.0 showed another tenant's VM from a later verdict
- [drained-host-restart-voids-trace](drained-host-restart-voids-trace.md): Restarting a host after the VM had left it voided a healthy trace
- [dropped-duplicate-voids-delivery](dropped-duplicate-voids-delivery.md): A duplicate that its port dropped made a delivery `delivered_elsewhere`
- [drops-call-denials-full-connection-table](drops-call-denials-full-connection-table.md): The drop history called a rule's drops a full connection table
- [drops-count-flooded-copies](drops-count-flooded-copies.md): The drop history counted flooded copies of delivered packets
- [drops-count-mirrored-copies](drops-count-mirrored-copies.md): The drop history counted the copies of a mirror
- [drops-count-reassembled-fragments-once](drops-count-reassembled-fragments-once.md): The drop history counted a reassembled datagram once
- [drops-invented-for-merged-buffers](drops-invented-for-merged-buffers.md): The drop history invented drops for bulk TCP to a TAP port
- [drops-missed-without-gap](drops-missed-without-gap.md): The drop history was too low without a gap
- [drops-omit-class-e-destinations](drops-omit-class-e-destinations.md): The drop history omitted packets to 240.0.0.0/4
- [drops-omit-down-port](drops-omit-down-port.md): The drop history showed zero for a port that was down
- [drops-omit-routed-bridge-guest](drops-omit-routed-bridge-guest.md): The drop history showed zero for a guest behind a routed bridge
- [duplicates-hide-counted-loss](duplicates-hide-counted-loss.md): `no_loss` although a hop's counter showed loss before a hop that duplicates
- [earlier-join-token-replaces-key](earlier-join-token-replaces-key.md): An earlier join token replaced a hand-issued key
- [early-backup-has-no-ages](early-backup-has-no-ages.md): A backup just after a controller's start gave every trace the age 0
- [early-end-cause-lost-in-store-outage](early-end-cause-lost-in-store-outage.md): An early end during a store outage became a complete sample
- [early-end-cause-lost-in-takeover](early-end-cause-lost-in-takeover.md): A takeover turned an early end into a complete sample
- [early-end-for-withdrawn-proof](early-end-for-withdrawn-proof.md): A trace ended early for a loss that its verdict did not name
- [early-end-next-step-accuses-agent](early-end-next-step-accuses-agent.md): After an early end, the next step accused a healthy agent
- [early-end-omits-later-site](early-end-omits-later-site.md): An early end omits a site whose loss begins later
- [early-inventory-move-hides-denial](early-inventory-move-hides-denial.md): An inventory that was ahead of a migration hid a denial
- [early-reboot-voids-default-trace](early-reboot-voids-default-trace.md): A reboot a third of the way into a trace gave `hop_restarted`
- [early-upgraded-collector-holds-traces](early-upgraded-collector-holds-traces.md): A collector that was upgraded before the controllers held traces that it never ran
- [empty-cluster-overwrites-backup](empty-cluster-overwrites-backup.md): The backup of a newly empty cluster replaced the only good one
- [empty-disk-ready-during-silent-upload](empty-disk-ready-during-silent-upload.md): A controller with an empty disk became ready while the only copies were still being uploaded
- [empty-founder-ignores-collectors](empty-founder-ignores-collectors.md): A founder with an empty or old disk served while all added members were down
- [emulated-kernel-panics-in-reproducers](emulated-kernel-panics-in-reproducers.md): The emulated machine of a reproducer stopped now and then
- [ended-waiter-blocks-mark-budget](ended-waiter-blocks-mark-budget.md): A trace that ended while it waited for a budget held up later ones
- [ended-wildcard-counts-earlier-pause](ended-wildcard-counts-earlier-pause.md): A pause of discovery counted as a pause of the sample
- [enrolled-switch-ignores-revocations](enrolled-switch-ignores-revocations.md): An enrolled switch accepted a revoked collector
- [enrolment-authority-not-replaced](enrolment-authority-not-replaced.md): The repair for a stolen enrolment authority left the fleet unreachable
- [etcd-account-disables-quota](etcd-account-disables-quota.md): With an ordinary account at etcd 3.6, the store counted as empty
- [evacuated-vm-not-followed](evacuated-vm-not-followed.md): A trace did not follow a VM that was evacuated from a dead host
- [evidence-lists-other-tenants-nic](evidence-lists-other-tenants-nic.md): The evidence named the VM behind another tenant's public address
- [evidence-names-other-tenants-dropping-port](evidence-names-other-tenants-dropping-port.md): A limited token read another tenant's NIC in the evidence
- [evidence-omits-held-records](evidence-omits-held-records.md): Evidence could not show that a watermark had passed
- [evidence-retention-full-disk](evidence-retention-full-disk.md): Evidence did not expire on a full disk
- [expired-collector-accuses-switches](expired-collector-accuses-switches.md): Collectors with expired certificates accused healthy switches
- [expired-controller-voids-traces](expired-controller-voids-traces.md): One controller's expired certificate voided the traces of its collectors
- [expired-node-ignores-revocations](expired-node-ignores-revocations.md): A node whose own certificate had expired ignored every new revocation
- [explicit-block-called-default-deny](explicit-block-called-default-deny.md): A port's quarantine was called a default deny
- [external-etcd-fills-without-refusal](external-etcd-fills-without-refusal.md): An external etcd before 3.6 with a small quota filled without a refusal
- [external-etcd-full-no-alert](external-etcd-full-no-alert.md): With an external etcd at its quota, no alert could fire
- [external-etcd-loses-traces](external-etcd-loses-traces.md): With an external etcd 3.4.16, acknowledged traces were `not_found`
- [external-etcd-unchecked-without-ca-file](external-etcd-unchecked-without-ca-file.md): An external etcd was not checked without `--store-ca-file`
- [failed-link-of-many-connections-not-named](failed-link-of-many-connections-not-named.md): A link that fails for good under a flow of 1,000 connections was not named
- [failover-groups-indexed-by-parallel-tracers](failover-groups-indexed-by-parallel-tracers.md): Parallel tracers could crash a collector after a change of the directory
- [failover-to-hung-standby-blames-link](failover-to-hung-standby-blames-link.md): A failover to a hung standby, and back, named the link
- [false-outage-after-scale-out](false-outage-after-scale-out.md): Adding a collector made verdicts report an outage
- [fast-restore-overruns-quota](fast-restore-overruns-quota.md): A fast restore passed the quota
- [filtered-loss-rate-counts-all-packets](filtered-loss-rate-counts-all-packets.md): A filtered trace gave the loss rate of all packets
- [finished-traces-fill-held-visits](finished-traces-fill-held-visits.md): Finished traces disabled a VXLAN link for later ones
- [firewall-connection-log-reversed](firewall-connection-log-reversed.md): A firewall's log of an outbound connection was read in reverse
- [first-reply-never-sampled](first-reply-never-sampled.md): `no_loss` although the first reply was dropped after the trace was armed
- [flood-after-deleted-next-hop-gives-no-loss](flood-after-deleted-next-hop-gives-no-loss.md): A flood for a deleted port gives `no_loss`
- [flood-to-one-switch-names-it](flood-to-one-switch-names-it.md): A flood to exactly one other switch named that switch
- [flooded-copy-clears-lost-flow](flooded-copy-clears-lost-flow.md): A flooded or mirrored copy made a lost flow `no_loss`
- [flooded-copy-names-bystanders-rule](flooded-copy-names-bystanders-rule.md): The rule that dropped a flooded copy was named as the cause
- [flooded-copy-to-only-other-port](flooded-copy-to-only-other-port.md): A packet flooded to one other port counted as delivered
- [flooded-copy-to-unnamed-port](flooded-copy-to-unnamed-port.md): A flooded copy counted as a delivery at an unnamed port, or for an unplanned address
- [flooded-tunnel-blames-bystander](flooded-tunnel-blames-bystander.md): A router that got flooded tunnel packets was named
- [flow-address-list-becomes-flow](flow-address-list-becomes-flow.md): A pasted list of addresses became a flow between two of them
- [flow-at-several-gateways-inconclusive](flow-at-several-gateways-inconclusive.md): A healthy flow at several gateways was inconclusive
- [flow-iptables-listing](flow-iptables-listing.md): A rule from `iptables -nvL` lost its conditions without a notice
- [flow-open-port-range](flow-open-port-range.md): A port range without one bound was read as one port
- [flow-port-hidden-by-next-word](flow-port-hidden-by-next-word.md): A port before "times out" or "packets" was ignored without a notice
- [flow-ports-dropped](flow-ports-dropped.md): Typed flows and Wireshark rows lost their ports without a notice
- [flow-read-from-actions](flow-read-from-actions.md): A pasted line's actions, payload or comment changed its flow
- [flow-read-from-comment](flow-read-from-comment.md): A flow was read from the comment of a firewall rule
- [flow-refused-beside-consistent-key](flow-refused-beside-consistent-key.md): A flow was refused beside a value that agrees with it
- [flow-removed-as-remark](flow-removed-as-remark.md): Flows and dates that 0.2.0 read were refused or widened
- [flow-several-ports](flow-several-ports.md): A flow with several ports was traced for the first only
- [flow-tcpdump-ipv6-refused](flow-tcpdump-ipv6-refused.md): Lines of tcpdump with ordinary IPv6 addresses were refused
- [flow-without-protocol-refused](flow-without-protocol-refused.md): A flow without a protocol was refused
- [flow-word-refused-as-port](flow-word-refused-as-port.md): "Protocol: TCP, Source: A" was refused, because "source" was taken for a port
- [follower-ignores-restore](follower-ignores-restore.md): `import-ovn --follow` never repaired the inventory after a restore
- [foreign-reply-id-granted-again](foreign-reply-id-granted-again.md): The ID of another flow's reply was granted again, and the cap was exceeded
- [foreign-rule-returns-after-migration](foreign-rule-returns-after-migration.md): A hidden rule became visible when its backend left the switch
- [foreign-rule-shown-after-own-vm-takes-its-host](foreign-rule-shown-after-own-vm-takes-its-host.md): A hidden rule became visible when the traced VM moved to its switch
- [four-of-five-never-resume](four-of-five-never-resume.md): Four of five controllers did not resume after a power loss
- [four-volume-snapshots](four-volume-snapshots.md): Four rolled-back controllers of five resumed without the fifth
- [full-uplink-test-loses-its-neighbor](full-uplink-test-loses-its-neighbor.md): The test of a full uplink failed on a busy machine
- [geneve-option-reorders-segments](geneve-option-reorders-segments.md): The Geneve option reordered a guest's TCP segments
- [grown-cluster-split](grown-cluster-split.md): Empty disks formed a second cluster beside a grown one
- [guard-ignores-own-progress](guard-ignores-own-progress.md): The disk guard ignored its own record of the others' logs
- [guest-icmp-error-discarded](guest-icmp-error-discarded.md): The agent discarded a guest's ICMP error
- [headline-omits-unsampled-replies](headline-omits-unsampled-replies.md): `no_loss` with a cap of 1 did not say that the replies were not sampled
- [headline-reverses-link](headline-reverses-link.md): The headline reversed a link
- [healed-partition-keeps-cluster-down](healed-partition-keeps-cluster-down.md): The cluster stayed down after a partition had healed
- [healthy-downloads-suggest-loss](healthy-downloads-suggest-loss.md): Healthy downloads gave "signs of packet loss"
- [healthy-downloads-through-nat-are-inconclusive](healthy-downloads-through-nat-are-inconclusive.md): Short connections through a NAT gateway were never conclusive on Linux
- [healthy-switch-declared-down](healthy-switch-declared-down.md): One collector's partition made healthy switches count as down
- [healthy-tcp-inconclusive-at-stacked-port](healthy-tcp-inconclusive-at-stacked-port.md): A healthy TCP connection through a bridge port was `sample_incomplete`
- [https-proxy-stops-cluster](https-proxy-stops-cluster.md): `HTTPS_PROXY` stopped the cluster
- [hung-bucket-no-alert](hung-bucket-no-alert.md): A hung bucket raised no alert with five controllers
- [ifb-voids-underlay-queue-drops](ifb-voids-underlay-queue-drops.md): An ifb at the egress made a queue's drops unproven
- [import-empties-small-source](import-empties-small-source.md): An import emptied a small source without `--allow-removal`
- [import-erases-other-source](import-erases-other-source.md): An import erased acknowledged updates of another source
- [import-false-duplicate](import-false-duplicate.md): A hash collision refused an import
- [import-hangs-without-quorum](import-hangs-without-quorum.md): An import waited for 15 minutes at a controller that lost its quorum
- [import-overruns-quota](import-overruns-quota.md): An admitted import filled the store for ever
- [import-ovn-fails-on-port-without-address](import-ovn-fails-on-port-without-address.md): One OVN port without an IP address stopped every import
- [import-ovn-follows-isolated-member](import-ovn-follows-isolated-member.md): `import-ovn` read a southbound server that had lost its cluster
- [import-ovn-shared-network-wrong-tenant](import-ovn-shared-network-wrong-tenant.md): On a shared OVN network, one project's token traced another project's VM
- [import-starved-by-updates](import-starved-by-updates.md): An import never committed at a controller with a slow disk
- [inbound-destination-silently-replaced](inbound-destination-silently-replaced.md): An inbound trace silently watched another destination address
- [inbound-first-packets-not-marked](inbound-first-packets-not-marked.md): With two gateways, a short inbound flow was never marked
- [inbound-overlap-shows-foreign-rule](inbound-overlap-shows-foreign-rule.md): A backend with the traced NIC's address and switch revealed its rule
- [inbound-probe-blames-standby-gateway](inbound-probe-blames-standby-gateway.md): Probes named a gateway that the connection does not use
- [inbound-trace-ignores-migration](inbound-trace-ignores-migration.md): An inbound trace gave `no_loss` for the time after a migration
- [inbound-trace-marks-at-transferred-nic](inbound-trace-marks-at-transferred-nic.md): An inbound trace kept marking replies at a NIC of another tenant
- [inbound-trace-marks-other-tenant](inbound-trace-marks-other-tenant.md): An inbound trace marked another tenant's packets
- [inbound-trace-outlives-public-address](inbound-trace-outlives-public-address.md): An inbound trace showed the clients and rules of its public address's next owner
- [inbound-trace-shows-foreign-backend](inbound-trace-shows-foreign-backend.md): An inbound trace showed the address and rule of another tenant's backend
- [inbound-wildcard-probe-blames-standby-gateway](inbound-wildcard-probe-blames-standby-gateway.md): Probes of a wildcard named a gateway that the flow does not use
- [incident-key-reveals-hidden-rule](incident-key-reveals-hidden-rule.md): An incident's key revealed its hidden rule
- [incidents-count-twice](incidents-count-twice.md): Traces that were archived twice counted twice
- [incidents-follow-local-clock](incidents-follow-local-clock.md): A controller with a wrong clock listed no incidents
- [init-forms-two-clusters](init-forms-two-clusters.md): One `cluster init` formed two clusters
- [invalid-token-line-stops-restart](invalid-token-line-stops-restart.md): One invalid line in the token file stopped every controller at its next start
- [inventory-commands-need-archive](inventory-commands-need-archive.md): Inventory commands failed while the bucket was down
- [iptables-listing-service-name](iptables-listing-service-name.md): A row of `iptables -L` with `dpt:https` was traced for any port
- [ipv6-fragments-records-incomplete](ipv6-fragments-records-incomplete.md): Fragmented IPv6 could not be traced through connection tracking
- [join-token-admits-second-key](join-token-admits-second-key.md): A used join token admitted a second key
- [json-url-removes-flow](json-url-removes-flow.md): A JSON log with a URL lost its ports
- [k1-stripping-link-named](k1-stripping-link-named.md): A link that lost nothing was named
- [k17-option-filter-blames-link](k17-option-filter-blames-link.md): A trace caused an outage, and named the link for it
- [k18-reboot-takes-earlier-marks-for-own](k18-reboot-takes-earlier-marks-for-own.md): After a reboot, an earlier trace's late marks passed for lost ones
- [k19-false-marks-hide-lost-marks](k19-false-marks-hide-lost-marks.md): False compact marks on equal packets hid lost marks
- [k20-normalizing-device-blames-link](k20-normalizing-device-blames-link.md): A firewall that changed the TTL and the identification named a healthy link
- [k20-records-never-attached](k20-records-never-attached.md): The records of a reachable router were never stored
- [k21-records-expire-without-verdict](k21-records-expire-without-verdict.md): Agents discarded the records of a trace that had no verdict
- [k21-reused-nat-port-names-other-flows-site](k21-reused-nat-port-names-other-flows-site.md): Another tenant's replies, lost before the NAT, named their site
- [k22-verdict-without-evidence](k22-verdict-without-evidence.md): A verdict was stored without its evidence
- [k24-no-loss-despite-counted-loss](k24-no-loss-despite-counted-loss.md): `no_loss` although the counts missed 1 or 2 packets
- [k25-reported-verdict-replaced](k25-reported-verdict-replaced.md): After a restore, a trace got a second verdict
- [k26-clock-ahead-expires-traces](k26-clock-ahead-expires-traces.md): One clock that was ahead expired traces early
- [k29-damaged-entry-stops-only-controller](k29-damaged-entry-stops-only-controller.md): One flipped bit made a cluster of one need a restore
- [k29-unmarked-packets-attached-as-late-records](k29-unmarked-packets-attached-as-late-records.md): Records of unmarked packets were attached to a trace
- [k31-short-history-panic](k31-short-history-panic.md): A controller panicked if it stalled during its start
- [k34-rule-installed-after-trace](k34-rule-installed-after-trace.md): A rule was installed long after its trace had finished
- [k7-no-loss-across-router-outage](k7-no-loss-across-router-outage.md): `no_loss` for a period in which a router was dead
- [keys-void-healthy-short-connections](keys-void-healthy-short-connections.md): Healthy short connections behind a NAT on plain VXLAN were inconclusive
- [killed-compression-leaves-audit-files](killed-compression-leaves-audit-files.md): A kill during the audit log's compression left a temporary file for ever
- [killed-sender-miscounts-datagram](killed-sender-miscounts-datagram.md): A reproducer's sender could send a datagram that it did not count
- [lab-misses-stall-across-two-rounds](lab-misses-stall-across-two-rounds.md): The lab called a true stall of a stand-in untrue
- [lab-misses-starved-agent](lab-misses-starved-agent.md): The lab called a true stall of a real agent untrue
- [lab-slow-read-counts-as-lost](lab-slow-read-counts-as-lost.md): The lab counted a slow read as a changed verdict
- [large-inventories-starve-parallel-tests](large-inventories-starve-parallel-tests.md): Tests of the controller timed out with the race detector
- [large-update-starved-at-follower](large-update-starved-at-follower.md): A large update failed at followers
- [lasting-loss-for-ended-loss](lasting-loss-for-ended-loss.md): A loss that was over was called lasting
- [late-balanced-flow-inconclusive](late-balanced-flow-inconclusive.md): A healthy flow to a load balancer was inconclusive if it started after the trace
- [late-packets-counted-as-missing](late-packets-counted-as-missing.md): `missing_count` included late packets although nothing was lost
- [late-records-overrun-quota](late-records-overrun-quota.md): Late records filled the store for ever
- [later-backup-replaced-after-restore](later-backup-replaced-after-restore.md): A backup replaced a later one after a restore or a rollback
- [later-burst-hides-dropped-burst](later-burst-hides-dropped-burst.md): A burst after the window hid the loss of an earlier one
- [leader-behind-mtu-black-hole-stops-cluster](leader-behind-mtu-black-hole-stops-cluster.md): A leader behind an MTU black hole stops all writes
- [leftover-cleanup-deletes-live-segments](leftover-cleanup-deletes-live-segments.md): The documented cleanup after a restore deleted the live archive
- [limited-list-times-out](limited-list-times-out.md): A limited token's list timed out for a tenant with 2,000 networks
- [link-blamed-when-owner-cannot-reach-standby](link-blamed-when-owner-cannot-reach-standby.md): A healthy link was named when the owning collector could not reach the standby
- [link-blamed-with-16-routers](link-blamed-with-16-routers.md): A healthy link was named if the network listed 16 routers
- [link-jitter-hides-counted-loss](link-jitter-hides-counted-loss.md): Jitter on a link hid counted loss
- [link-outage-at-sample-end-not-named](link-outage-at-sample-end-not-named.md): A link that is dead for 4 s was not named if it recovered just after the sample
- [link-outage-of-many-connections-not-named](link-outage-of-many-connections-not-named.md): A link that is dead for 6 s is often not named if the flow has 1,000 connections
- [link-readings-overload-collectors](link-readings-overload-collectors.md): The readings of lossy links overloaded the collectors in an incident
- [links-of-protocol-1-not-named](links-of-protocol-1-not-named.md): A faulty link at an agent of protocol 1 was often not named
- [links-that-no-evidence-clears](links-that-no-evidence-clears.md): A lossless link is named if it is very slow, or if an unknown standby has its packets
- [linux-bulk-replies-block-other-connections](linux-bulk-replies-block-other-connections.md): One bulk connection kept the replies of others from being marked
- [linux-drop-reasons-missing](linux-drop-reasons-missing.md): An absent IPv6 neighbour and an unreachable route had no reason
- [linux-restart-voids-sample](linux-restart-voids-sample.md): A clean restart of a Linux first hop voided its samples
- [linux-reverse-flow-sampled-as-reply](linux-reverse-flow-sampled-as-reply.md): A Linux agent sampled the destination's own flows as replies
- [linux-reverse-ping-sampled-as-reply](linux-reverse-ping-sampled-as-reply.md): A Linux agent sampled the destination's own pings as replies
- [linux-scenario-traces-before-its-fault](linux-scenario-traces-before-its-fault.md): `TestLinuxScenario` traced a flow before its fault existed
- [linux-single-query-after-earlier-packets](linux-single-query-after-earlier-packets.md): A Linux agent missed the denied reply to a single query after earlier packets of the server
- [linux-skips-packets-after-flow-slows](linux-skips-packets-after-flow-slows.md): A Linux first hop marked nothing after a flow slowed down
- [list-order-with-slow-disk](list-order-with-slow-disk.md): Lists were out of order by more than a second
- [list-times-truncated](list-times-truncated.md): `since` and `until` were compared in microseconds
- [localized-error-value-skips-row](localized-error-value-skips-row.md): A row that started with a localized `#N/A` was skipped silently
- [long-list-fails-on-distant-bucket](long-list-fails-on-distant-bucket.md): A long list never succeeded with a bucket that answers in 100 ms
- [long-wait-called-restart](long-wait-called-restart.md): `hop_restarted` names a restart that was too early to matter
- [lossy-link-beside-open-vswitch-not-named](lossy-link-beside-open-vswitch-not-named.md): A link that loses 25% next to Open vSwitch was sometimes not named
- [lost-flow-credits-all-loss-to-one-site](lost-flow-credits-all-loss-to-one-site.md): A listed flow credited all its loss to one site
- [lost-flows-list-closed-connections](lost-flows-list-closed-connections.md): The suggested commands traced connections that had closed
- [lost-fragment-in-agent-outage](lost-fragment-in-agent-outage.md): `no_loss` covered a packet that lost a fragment at a hop without its agent
- [lost-nftables-verdict-hides-denial](lost-nftables-verdict-hides-denial.md): A denial became a drop without a reason if its verdict was lost
- [lost-quorum-reported-as-missing-collector](lost-quorum-reported-as-missing-collector.md): A time without a quorum was reported as one without a collector
- [lost-reply-bursts-give-no-loss](lost-reply-bursts-give-no-loss.md): `no_loss` for replies while those to a burst were denied
- [lost-send-event-delays-watermark](lost-send-event-delays-watermark.md): A lost event held a Linux agent's watermark for 30 s
- [lost-trace-called-unaffected](lost-trace-called-unaffected.md): The command line called a lost trace unaffected
- [lost-tunnel-address-blames-tracing](lost-tunnel-address-blames-tracing.md): A host that had lost its tunnel address blamed tracing
- [lost-tunnel-fragment-points-at-receiver](lost-tunnel-fragment-points-at-receiver.md): Lost fragments of tunnel packets pointed at the healthy receiver
- [lowered-claim-is-incomplete](lowered-claim-is-incomplete.md): A long trace blamed a switch's records for its first packet with the compact mark
- [macvtap-port-no-traffic](macvtap-port-no-traffic.md): A live flow on macvtap was `no_traffic`
- [mark-changes-ecmp-uplink](mark-changes-ecmp-uplink.md): A mark moved a packet to another uplink
- [mark-dated-after-first-hop-stall](mark-dated-after-first-hop-stall.md): `no_loss` dated its only mark at the end of a stall
- [mark-drops-slow-flow-without-echo](mark-drops-slow-flow-without-echo.md): Without echo replies, marks dropped a slow flow's full-size packets
- [mark-exceeds-path-mtu](mark-exceeds-path-mtu.md): A mark took full-size packets above the underlay's MTU
- [mark-lost-headline-omits-counted-loss](mark-lost-headline-omits-counted-loss.md): The headline omitted a counted loss
- [mark-set-rule-suspends-host](mark-set-rule-suspends-host.md): A set or a range of unrelated marks stopped tracing on its host
- [marks-overload-busy-gateway](marks-overload-busy-gateway.md): Marks overloaded a busy gateway, and the traces then named it
- [merged-buffer-voids-shaped-flow](merged-buffer-voids-shaped-flow.md): A lossless shaper made bulk TCP inconclusive
- [merged-marks-blame-healthy-host](merged-marks-blame-healthy-host.md): Two marks in one merged buffer named a healthy host
- [microbursts-of-short-connections-give-no-loss](microbursts-of-short-connections-give-no-loss.md): `no_loss` while a queue dropped the tails of bursts
- [migration-back-not-followed](migration-back-not-followed.md): A trace did not follow a VM back to an earlier host
- [migration-not-followed-behind-nat](migration-not-followed-behind-nat.md): A wildcard trace behind a NAT did not follow a migration
- [mirror-clears-denied-outbound-flow](mirror-clears-denied-outbound-flow.md): A mirrored copy made a denied outbound flow `no_loss`
- [missing-dnat-gives-no-loss](missing-dnat-gives-no-loss.md): An unreachable public address gave `no_loss`
- [missing-snat-blames-outside](missing-snat-blames-outside.md): A missing SNAT rule was handed to the customer
- [missing-vxlan-interface-blames-link](missing-vxlan-interface-blames-link.md): A missing VXLAN interface named a healthy link
- [mixed-gateway-shows-foreign-backend](mixed-gateway-shows-foreign-backend.md): A gateway with two exits revealed another tenant's backend
- [move-to-bucket-loses-repairable-segment](move-to-bucket-loses-repairable-segment.md): A move into a bucket lost a segment whose blocks all had a copy
- [mtu-black-hole-on-one-branch-not-reported](mtu-black-hole-on-one-branch-not-reported.md): An MTU black hole on one ECMP branch had no cause
- [mtu-probe-drops-guest-packets](mtu-probe-drops-guest-packets.md): An idle agent's MTU measurement made the host drop guests' packets
- [multicast-flood-called-mark-lost](multicast-flood-called-mark-lost.md): A flood to a VXLAN multicast group was called a removed mark
- [narrower-trace-hides-lossy-connection](narrower-trace-hides-lossy-connection.md): A trace of one connection hid its loss from a wider trace
- [nat-exhaustion-called-firewall](nat-exhaustion-called-firewall.md): A NAT without a free port was called a firewall
- [nat-neighbor-hides-lost-bursts](nat-neighbor-hides-lost-bursts.md): Another VM behind the same NAT hid lost bursts
- [neighbors-packets-blame-tracing-for-dead-path](neighbors-packets-blame-tracing-for-dead-path.md): A neighbor's packets made a dead path look like harm by tracing
- [new-authority-drops-enrolment](new-authority-drops-enrolment.md): Replacing the authority cut off every enrolled switch
- [new-authority-locks-out-of-etcd](new-authority-locks-out-of-etcd.md): The steps that replace the authority omitted an external etcd
- [new-authority-undoes-revocations](new-authority-undoes-revocations.md): Replacing the authority made revoked keys valid again
- [new-client-options-ignored](new-client-options-ignored.md): An earlier controller ignored the new options of the command line
- [nft-trace-flags-become-filter](nft-trace-flags-become-filter.md): The flags of a packet logged by `nft monitor trace` became a filter
- [nftables-reload-names-wrong-rule](nftables-reload-names-wrong-rule.md): A firewall reload made a verdict blame an `accept` rule
- [nftables-reload-swaps-deny-rules](nftables-reload-swaps-deny-rules.md): A firewall reload made a verdict name another flow's deny rule
- [nftables-tables-rewritten](nftables-tables-rewritten.md): The Linux agent rewrote its nftables tables at every refresh
- [no-loss-across-end-hop-outage](no-loss-across-end-hop-outage.md): `no_loss` although the first or last hop was down
- [no-loss-after-move-to-unwatched-origin](no-loss-after-move-to-unwatched-origin.md): `no_loss` for a connection that had moved to an unwatched first hop
- [no-loss-after-router-hangs-and-reboots](no-loss-after-router-hangs-and-reboots.md): A router that hung and rebooted got `no_loss`
- [no-loss-for-dropped-burst](no-loss-for-dropped-burst.md): `no_loss` for a burst of which a queue dropped three quarters
- [no-loss-with-16-reply-origins](no-loss-with-16-reply-origins.md): `no_loss` while 12% of a wildcard's replies were dropped behind a NAT
- [no-loss-with-all-replies-denied](no-loss-with-all-replies-denied.md): `no_loss` while a rule denied every reply of short connections behind a NAT
- [no-loss-with-counted-loss](no-loss-with-counted-loss.md): "No loss. Check the guests" while the counts located lost packets
- [no-loss-with-unsampled-backend](no-loss-with-unsampled-backend.md): `no_loss` while one of 12 backends denied all its replies
- [no-neighbor-advice-assumes-migration](no-neighbor-advice-assumes-migration.md): The advice for `no_neighbor` assumed a migration
- [no-route-to-peer-records-incomplete](no-route-to-peer-records-incomplete.md): A host without a route to its peer was not named
- [no-traffic-after-migration](no-traffic-after-migration.md): Untrue `no_traffic` when the source of an inbound trace had migrated
- [no-traffic-at-a-stalled-gateway](no-traffic-at-a-stalled-gateway.md): Replies were `no_traffic` although their gateway was stalled
- [no-traffic-period-includes-migration-gap](no-traffic-period-includes-migration-gap.md): `no_traffic` for a period in which nothing watched a migrated NIC
- [no-traffic-period-includes-unarmed-gateway](no-traffic-period-includes-unarmed-gateway.md): `no_traffic` for a period in which one gateway was not armed
- [no-verdict-without-collectors](no-verdict-without-collectors.md): Without collectors, a trace never ended
- [offloaded-connection-loss-cleared](offloaded-connection-loss-cleared.md): A lossy connection with segmentation offload was cleared
- [offloaded-loss-has-no-location](offloaded-loss-has-no-location.md): The loss of offloaded buffers had no location
- [oidc-keys-over-plain-http](oidc-keys-over-plain-http.md): OIDC signing keys were accepted over plain HTTP after a redirect
- [old-cluster-deletes-restored-archive](old-cluster-deletes-restored-archive.md): A lost cluster that started again deleted the archive of the cluster restored from it
- [old-founder-disk-ignores-caller](old-founder-disk-ignores-caller.md): A disk from before the growth started alone after its controller had seen a newer log
- [omitted-count-includes-other-tenants](omitted-count-includes-other-tenants.md): `omitted_trace_count` counted other tenants' traces
- [one-busy-switch-refuses-all-batch-traces](one-busy-switch-refuses-all-batch-traces.md): One switch at its budget made the cluster refuse every batch trace
- [one-way-cut-to-primary-stops-verdicts](one-way-cut-to-primary-stops-verdicts.md): A collector that one controller could not hear gave no verdicts
- [one-way-flow-invents-unknown-backends](one-way-flow-invents-unknown-backends.md): A one-way stream made replies seem to come from unknown backends
- [other-flows-sizes-invent-mtu-black-hole](other-flows-sizes-invent-mtu-black-hole.md): Packets of another path invented an MTU black hole
- [other-tenants-equal-address-counts-as-delivery](other-tenants-equal-address-counts-as-delivery.md): Another tenant's VM with an equal address counted as the destination
- [other-tenants-rule-still-shown](other-tenants-rule-still-shown.md): A limited token read another tenant's rule, with a prefix or after a migration
- [other-tenants-shaper-shown-without-evidence](other-tenants-shaper-shown-without-evidence.md): Another tenant's shaper was shown in reads without evidence
- [outage-during-upload-called-mtu-black-hole](outage-during-upload-called-mtu-black-hole.md): An outage during an upload was called an MTU black hole
- [outage-hidden-after-second-driver](outage-hidden-after-second-driver.md): An outage was hidden once a trace had asked for a second driver
- [outage-outlasts-attachment-lease](outage-outlasts-attachment-lease.md): An outage extended the attachment period, but not the records
- [overflow-incident-sent-twice](overflow-incident-sent-twice.md): The incident of an overflowing NIC was sent twice
- [overlapping-address-reveals-backend](overlapping-address-reveals-backend.md): An unrelated VM with the same address revealed another tenant's backend and rule
- [oversized-token-not-audited](oversized-token-not-audited.md): A sign-in with an oversized token was not audited
- [ovn-and-nftables-reasons-missing](ovn-and-nftables-reasons-missing.md): Drops at the right hop had no reason
- [ovn-connection-state-names-wrong-acl](ovn-connection-state-names-wrong-acl.md): On OVN, a denial named an ACL that the packet had passed
- [ovn-disabled-port-called-spoofing](ovn-disabled-port-called-spoofing.md): On OVN, a disabled port was reported as a spoofed address
- [ovn-dynamic-addresses](ovn-dynamic-addresses.md): `import-ovn` skipped ports with dynamic addresses
- [ovn-follow-no-failover](ovn-follow-no-failover.md): `import-ovn --follow` stopped when its controller was lost
- [ovn-follow-update-limit](ovn-follow-update-limit.md): `import-ovn --follow` failed on a change of 101 to 1,000 entries
- [ovn-localnet-denial-names-no-acl](ovn-localnet-denial-names-no-acl.md): On OVN, a denial toward a provider network had no ACL, or a bystander's
- [ovn-names-other-tenants-acl](ovn-names-other-tenants-acl.md): A denial on OVN named another tenant's ACL
- [ovn-nat-names-wrong-rule](ovn-nat-names-wrong-rule.md): On OVN, a translated packet was blamed on a rule that let it pass
- [ovn-paused-first-server](ovn-paused-first-server.md): `import-ovn` never tried the second server while the first hung
- [ovn-rejection-called-rate-limit](ovn-rejection-called-rate-limit.md): A rejection beside two meters was named as a rate limit
- [ovn-renamed-port](ovn-renamed-port.md): A renamed OVN port kept its old name
- [ovn-replaced-acl-names-deleted-rule](ovn-replaced-acl-names-deleted-rule.md): On OVN, a denial named a deleted ACL
- [ovn-same-name-switches-merged](ovn-same-name-switches-merged.md): `import-ovn` merged logical switches of one name
- [ovn-second-region-takes-network](ovn-second-region-takes-network.md): A logical switch in one OVN gave its tenant the VMs of another OVN
- [ovn-stateless-acl-has-no-id](ovn-stateless-acl-has-no-id.md): The ACL of a stateless logical switch had no ID
- [ovn-test-traced-before-the-agent-knew-a-port](ovn-test-traced-before-the-agent-knew-a-port.md): The OVN test traced a port that its agent did not know yet
- [ovn-trace-drops-idle-flow](ovn-trace-drops-idle-flow.md): A trace dropped every packet of an idle flow on OVN
- [ovn-trunk-subport-not-found](ovn-trunk-subport-not-found.md): An OVN child port was imported and never found
- [ovn-vlan-address-picks-other-tenant](ovn-vlan-address-picks-other-tenant.md): A private flow was traced at another tenant's VM on a VLAN
- [ovn-vlan-floating-ip-no-traffic](ovn-vlan-floating-ip-no-traffic.md): A flow to a floating IP on a VLAN network gave `no_traffic`
- [ovs-action-set-skips-hook](ovs-action-set-skips-hook.md): An output in a group's bucket looked like a drop in Open vSwitch
- [ovs-deleted-flows-share-marks](ovs-deleted-flows-share-marks.md): Without the agent's flows, Open vSwitch gives packets an earlier mark
- [ovs-drops-marked-packet-at-mtu](ovs-drops-marked-packet-at-mtu.md): Open vSwitch drops a marked packet that exceeds the next link's MTU
- [ovs-equal-frames-confirm-lost-packets](ovs-equal-frames-confirm-lost-packets.md): An equal unmarked frame confirmed a packet that an egress filter had dropped
- [ovs-failed-ports-stop-agent](ovs-failed-ports-stop-agent.md): Two failed AF_XDP or DPDK ports stopped the Open vSwitch agent
- [ovs-failed-send-logged-as-delivery](ovs-failed-send-logged-as-delivery.md): The Open vSwitch agent logged failed sends as deliveries
- [ovs-flow-sets-and-compares-mark](ovs-flow-sets-and-compares-mark.md): A flow that sets and then compares pkt_mark drops marked packets
- [ovs-omitted-underlay-interface](ovs-omitted-underlay-interface.md): The Open vSwitch agent did not see an omitted underlay interface
- [ovs-paused-agent-invents-delay](ovs-paused-agent-invents-delay.md): A paused Open vSwitch agent showed as delay in the switch
- [ovs-size-check-needs-a-recirculation](ovs-size-check-needs-a-recirculation.md): Open vSwitch drops marked packets in a pipeline that uses all recirculations
- [own-removal-reported-as-failed](own-removal-reported-as-failed.md): A controller that removed itself reported a failure
- [own-rule-hidden-at-second-holder-of-public-address](own-rule-hidden-at-second-holder-of-public-address.md): A rule was hidden at a second own NIC with the traced public address
- [own-rule-hidden-beside-equal-address](own-rule-hidden-beside-equal-address.md): A neighbour with the same private address hid a tenant's own rule
- [paced-wildcard-misses-denial](paced-wildcard-misses-denial.md): A wildcard that marked below its rate limit missed a denial
- [packet-size-advice-misses-downloads](packet-size-advice-misses-downloads.md): The playbook's flag hid a download's MTU black hole
- [page-cancellation-lost](page-cancellation-lost.md): A sign-in or a cancellation was dropped without a notice
- [page-dates-moved](page-dates-moved.md): A search moved a date to the past without saying so
- [page-error-as-empty-result](page-error-as-empty-result.md): Without a quorum the page said "No traces.", hung, and cancelled navigation
- [page-grid-axis-early](page-grid-axis-early.md): The grid's axis was up to 3 s early
- [page-ignores-query-parameters](page-ignores-query-parameters.md): The page silently ignored query parameters
- [page-incident-link-hides-site](page-incident-link-hides-site.md): The traces of an incident did not name its site
- [page-incident-wording](page-incident-wording.md): An incident's wording was that of its latest trace
- [page-incidents-cut](page-incidents-cut.md): Lists of incidents were cut without a notice
- [page-incidents-without-time](page-incidents-without-time.md): The incidents did not say when they were read
- [page-input-ignored](page-input-ignored.md): The form ignored, hid or lost input
- [page-loss-on-wrong-node](page-loss-on-wrong-node.md): The graph drew a loss on the wrong node
- [page-no-sign-out-without-role](page-no-sign-out-without-role.md): A caller without a role could not sign out
- [page-note-search](page-note-search.md): A search of notes gave a false match and a miss
- [page-rerun-joins-note-lines](page-rerun-joins-note-lines.md): A rerun on the page joined the lines of a note
- [page-search-letter-case](page-search-letter-case.md): Tenants, switches and submitters were found only in their stored letter case
- [page-shows-earlier-verdict](page-shows-earlier-verdict.md): The page showed an old verdict as the answer to a new submission
- [page-silent-switch-listed-late](page-silent-switch-listed-late.md): A switch that fell silent was listed only after 40 to 50 s
- [page-stuck-on-balancer-503](page-stuck-on-balancer-503.md): The page stayed on a load balancer's error
- [page-timeline-counts](page-timeline-counts.md): The timeline disagreed with the summary
- [panic-outside-a-handler](panic-outside-a-handler.md): A panic outside a handler, or in the wording, could stop every controller or a verdict
- [paste-framed-log-misread](paste-framed-log-misread.md): A log line that was wrapped inside a frame gave another address
- [paste-indented-lines-join-port](paste-indented-lines-join-port.md): A number at the start of the next line joined the port
- [paste-ping-sizes-read-as-ports](paste-ping-sizes-read-as-ports.md): The sizes in ping's first line were read as ports
- [paste-read-as-another-flow](paste-read-as-another-flow.md): A paste was silently read as another flow
- [paused-bystander-called-cause](paused-bystander-called-cause.md): A prefix trace pointed at an unrelated paused VM
- [paused-collector-reports-false-outage](paused-collector-reports-false-outage.md): A collector's short pause was given as the reason for a later stall
- [paused-northbound-voids-denial](paused-northbound-voids-denial.md): A paused northbound database voided a denial
- [paused-source-hangs-disk-repair](paused-source-hangs-disk-repair.md): The repair of a disk waited without end for a paused source
- [paused-southbound-delays-watermarks](paused-southbound-delays-watermarks.md): A paused OVN server held up every trace of a host
- [paused-vm-gets-no-loss](paused-vm-gets-no-loss.md): A paused VM got `no_loss`
- [per-trace-balanced-flow-inconclusive](per-trace-balanced-flow-inconclusive.md): With arming for each trace, a healthy flow to a load balancer was nearly always inconclusive
- [plain-vxlan-on-gpe-port-stops-agent](plain-vxlan-on-gpe-port-stops-agent.md): A plain VXLAN interface on port 4790 stopped the agent
- [predicted-sampler-spends-reply-cap](predicted-sampler-spends-reply-cap.md): A predicted Linux sampler spent the replies' IDs before the first request
- [prefix-claims-limited-to-64-per-link](prefix-claims-limited-to-64-per-link.md): A link served only 64 claims with a prefix
- [prepared-sample-starves-late-replies](prepared-sample-starves-late-replies.md): A prepared sample left no IDs for replies that began later
- [probe-blames-link-to-released-switch](probe-blames-link-to-released-switch.md): Probes blamed the link to a stand-in switch of 0.2.0
- [probe-filter-conflicts-with-uplink-filters](probe-filter-conflicts-with-uplink-filters.md): The probe filter replaced the operator's tc filter, or stopped the agent
- [probe-prefix-blames-healthy-switch](probe-prefix-blames-healthy-switch.md): A probe for a prefix named a healthy switch
- [probe-reaches-guest-behind-linux-host](probe-reaches-guest-behind-linux-host.md): Probes reached a guest while the Linux agent was stopped
- [probe-reaches-guest-without-a-filter](probe-reaches-guest-without-a-filter.md): A probe reaches the guest if its last switch cannot recognize it
- [probe-travels-without-mark](probe-travels-without-mark.md): A stand-in switch without an agent forwarded probes without their mark
- [probes-after-restart-and-migration](probes-after-restart-and-migration.md): The verdict of probes said that the flow bypasses a first hop which had carried it
- [probes-miss-lossy-link-with-latency](probes-miss-lossy-link-with-latency.md): Probes no longer named a slow, lossy link
- [probes-miss-overload-that-begins-later](probes-miss-overload-that-begins-later.md): An overload that begins during a probe trace is attributed to the probes
- [probes-miss-queue-overflowed-by-bursts](probes-miss-queue-overflowed-by-bursts.md): Probes no longer named a queue that another flow's bursts overflowed
- [probes-name-busy-queue-of-idle-flow](probes-name-busy-queue-of-idle-flow.md): Probes named a busy queue that lost no tenant packet
- [probes-overflow-queue-and-name-hop](probes-overflow-queue-and-name-hop.md): `--probe` overflowed a queue by itself, and named the hop
- [prompt-restore-sends-no-notice](prompt-restore-sends-no-notice.md): A prompt restore sent no `verdicts_omitted`
- [provider-neighbors-delivered-elsewhere](provider-neighbors-delivered-elsewhere.md): Flows between VMs of one provider network were `delivered_elsewhere`
- [public-address-trace-follows-internal-client](public-address-trace-follows-internal-client.md): The trace of a public address named an internal client's host
- [purged-neighbor-queue-called-unknown](purged-neighbor-queue-called-unknown.md): Packets that waited for an absent neighbor were dropped for an "unknown" reason
- [queued-copy-loses-its-slot](queued-copy-loses-its-slot.md): A marked packet in a qdisc lost its slot
- [quorum-test-hangs-in-its-cleanup](quorum-test-hangs-in-its-cleanup.md): A test without a quorum hung in its cleanup
- [rare-false-all-clears-in-the-simulation](rare-false-all-clears-in-the-simulation.md): Four false all-clears on samples of one to twenty packets
- [rate-limited-webhook-never-advances](rate-limited-webhook-never-advances.md): A rate-limited webhook never got later verdicts
- [reachable-switch-listed-unreachable](reachable-switch-listed-unreachable.md): A switch was listed as unreachable while another collector was connected to it
- [readded-switch-keeps-enrolment](readded-switch-keeps-enrolment.md): A retired host renewed after its ID was given to a new one
- [real-network-tests-fail-rarely](real-network-tests-fail-rarely.md): A guest packet was twice lost in the setup of the Open vSwitch scenario
- [reasons-that-the-checker-rejects](reasons-that-the-checker-rejects.md): Two inconclusive reasons that the checker calls untrue
- [reassembly-hides-lossy-link](reassembly-hides-lossy-link.md): A fragment that waited for reassembly kept a lossy link from being named
- [reboot-halves-spread-window](reboot-halves-spread-window.md): After a reboot of the first hop, a window ended up to half-way through
- [reboot-pauses-balanced-sample](reboot-pauses-balanced-sample.md): A sample over several backends paused after a reboot
- [receiver-nic-blamed-for-earlier-loss](receiver-nic-blamed-for-earlier-loss.md): A NIC was tied to a loss that ended before its first discard
- [receiver-with-shared-address-no-traffic](receiver-with-shared-address-no-traffic.md): `no_traffic` for a denied inbound flow whose receiver also lists the source address
- [record-file-test-outruns-growth](record-file-test-outruns-growth.md): `TestRecordsOutliveAKilledProcess` failed on a loaded machine
- [recreated-port-stops-marking](recreated-port-stops-marking.md): After its port was created again, a Linux sampler marked one packet
- [redaction-flag-reveals-address](redaction-flag-reveals-address.md): `is_redacted` told another tenant's public address from an unknown one
- [refused-batch-blocks-webhook](refused-batch-blocks-webhook.md): More than 4,096 refused events stopped a webhook for good
- [refused-certificate-called-unreachable](refused-certificate-called-unreachable.md): A switch that refused a collector's certificate was called unreachable
- [refused-merges-fill-disk](refused-merges-fill-disk.md): Refused merges filled the archiver's disk
- [release-outruns-deferred-hooks](release-outruns-deferred-hooks.md): A release discarded records that an agent had not yet made
- [released-agents-wildcard-inconclusive](released-agents-wildcard-inconclusive.md): A healthy wildcard is inconclusive until its first hop's agent is upgraded
- [released-collector-verdict-refused](released-collector-verdict-refused.md): Upgraded controllers refused the verdicts of a 0.2.0 collector that had taken over
- [remove-revoked-member-refused](remove-revoked-member-refused.md): Removing a revoked controller was refused with an untrue cause
- [remove-while-fetching](remove-while-fetching.md): `member remove` was accepted while another controller lacked the archive
- [removed-client-hides-own-rule](removed-client-hides-own-rule.md): Removing the client hides the server's own rule
- [removed-controller-panics](removed-controller-panics.md): A running controller panicked when it was removed
- [removed-controllers-refuse-traces](removed-controllers-refuse-traces.md): Reports of removed controllers counted as live after a restart
- [removed-founder-forms-empty-cluster](removed-founder-forms-empty-cluster.md): A removed founder with an empty disk formed a second cluster
- [renewal-adopts-removed-enrolment-authority](renewal-adopts-removed-enrolment-authority.md): Renewing an old controller's directory trusted a removed enrolment authority again
- [repeated-claim-panics-agent](repeated-claim-panics-agent.md): A repeated claim with another peer crashed the agent
- [repeated-requests-starve-busy-agent](repeated-requests-starve-busy-agent.md): Repeated requests starved a busy agent
- [repeated-restore-overruns-quota](repeated-restore-overruns-quota.md): A repeated restore overran the quota, and hung
- [replaced-disk-never-joins](replaced-disk-never-joins.md): A replaced disk never joined once the original peers were gone
- [replaced-packet-outside-the-counts](replaced-packet-outside-the-counts.md): A lost packet left the sample although no count covered it
- [replies-at-other-gateway-give-no-loss](replies-at-other-gateway-give-no-loss.md): `no_loss` while every reply, entering at another gateway, was denied
- [replies-counted-beyond-their-period](replies-counted-beyond-their-period.md): The counts of replies included packets long after their period
- [replies-take-cap-of-filtered-trace](replies-take-cap-of-filtered-trace.md): The replies took the cap of a filtered trace
- [reply-counters-void-healthy-traces](reply-counters-void-healthy-traces.md): Six defects of the reply counters
- [reply-nic-not-found-with-current-inventory](reply-nic-not-found-with-current-inventory.md): Untrue `nic_not_found` when the destination migrated and routes stayed stale
- [reply-period-omits-marks-before-reboot](reply-period-omits-marks-before-reboot.md): The period of replies omitted the marks before a restart
- [reply-period-omits-marks-before-restart](reply-period-omits-marks-before-restart.md): The period of a wildcard's replies omitted the marks before a restart
- [reply-reserve-holds-trace-until-deadline](reply-reserve-holds-trace-until-deadline.md): The reserve for replies held a trace until its deadline
- [reproducers-whose-setup-fails-by-chance](reproducers-whose-setup-fails-by-chance.md): The setup of three reproducers failed by chance
- [reroute-hides-preceding-outage](reroute-hides-preceding-outage.md): A reroute hid the outage before it
- [rerun-after-address-move-traces-old-nic](rerun-after-address-move-traces-old-nic.md): A rerun traced the NIC that had lost the address
- [rerun-after-address-move-traces-old-vm](rerun-after-address-move-traces-old-vm.md): A rerun traced the VM that had lost the address
- [rerun-after-sign-in-picks-other-vm](rerun-after-sign-in-picks-other-vm.md): A rerun on the page traced another VM after a sign-in
- [rerun-keeps-looked-up-nic](rerun-keeps-looked-up-nic.md): `rerun --flow` of a trace that was requested by address traced the wrong VM
- [rerun-of-wildcard-refused-after-nic-added](rerun-of-wildcard-refused-after-nic-added.md): A rerun of a wildcard was refused after its VM got a second NIC
- [rerun-picks-other-nic](rerun-picks-other-nic.md): A rerun traced another VM, or kept a NIC that its new flow does not have
- [rerun-restores-cleared-nic](rerun-restores-cleared-nic.md): A rerun on the page restored a VM or a NIC that the user had cleared
- [restart-discards-later-packets](restart-discards-later-packets.md): A sample that began again discarded packets from after its start
- [restart-doubt-names-the-receiver](restart-doubt-names-the-receiver.md): `hop_restarted` names a switch whose restart caused no doubt
- [restart-leaves-hidden-versions](restart-leaves-hidden-versions.md): After a restart, expired segments of a versioned bucket were only hidden
- [restart-repeats-lengthened-window](restart-repeats-lengthened-window.md): A restart repeated the whole window of a slowed trace
- [restart-test-depends-on-the-flush](restart-test-depends-on-the-flush.md): `TestRestartOnAHealthyPath` failed in 6 of 1,500 runs
- [restarted-agent-finds-lock-in-use](restarted-agent-finds-lock-in-use.md): A Linux agent that was started just after a kill refused to run
- [restore-after-unfinished-move](restore-after-unfinished-move.md): A restore after an unfinished move omitted the traces on the disks
- [restore-bucket-ignores-disks](restore-bucket-ignores-disks.md): A restore into a bucket ignored the disks
- [restore-deletes-served-segments](restore-deletes-served-segments.md): A restore deleted the segments of one that had finished
- [restore-ignores-added-controllers](restore-ignores-added-controllers.md): A restore ignored the segments of controllers that were not members yet
- [restore-loses-switches-in-memory](restore-loses-switches-in-memory.md): After a restore, controllers lacked nearly half of the switches
- [restore-replaces-verdict](restore-replaces-verdict.md): A restore replaced the verdicts of its backup
- [restore-revives-replaced-key](restore-revives-replaced-key.md): After a restore, a replaced key renewed
- [restore-skips-unreadable-survivors](restore-skips-unreadable-survivors.md): A restore behind a plain 404 skipped surviving segments
- [restore-skips-webhook-verdicts](restore-skips-webhook-verdicts.md): A webhook missed the first verdicts after a restore
- [restore-steps-erase-audit-log](restore-steps-erase-audit-log.md): The steps of a restore erased the audit log
- [restore-then-update-erases-switches](restore-then-update-erases-switches.md): An update after a restore erased switches
- [restored-summary-repeats-reason](restored-summary-repeats-reason.md): The summary of a restored trace gave its reason twice
- [restored-ttl-makes-loop-endless](restored-ttl-makes-loop-endless.md): The agent raised the TTL of packets in a routing loop, which then never ended
- [restored-ttl-reorders-segments](restored-ttl-reorders-segments.md): Each compact mark reordered TCP if the tunnel's TTL was not 64
- [resumed-controller-claims-copies](resumed-controller-claims-copies.md): A resumed controller claimed to have the archive
- [resumed-probes-count-as-bypassed](resumed-probes-count-as-bypassed.md): A resumed probe trace says that its flow enters elsewhere
- [retention-stops-on-low-disks](retention-stops-on-low-disks.md): Nothing expired while all disks were low
- [retired-router-voids-link-verdicts](retired-router-voids-link-verdicts.md): A retired router voided the link verdicts of its networks
- [reused-nat-port-marks-other-tenant](reused-nat-port-marks-other-tenant.md): When a NAT reused the traced connection's port, the trace marked another tenant's replies
- [reused-nat-port-with-overlapping-address](reused-nat-port-with-overlapping-address.md): The rule of a tenant with the same private address was named after a NAT reused a port
- [reused-slot-blames-healthy-flow](reused-slot-blames-healthy-flow.md): A reused slot gave one flow's drops to another
- [revoked-admin-finishes-import](revoked-admin-finishes-import.md): A revoked admin token replaced the inventory through an open stream
- [rollback-of-all-disks-reuses-ids](rollback-of-all-disks-reuses-ids.md): After a rollback of all disks, a new trace got the ID of a lost one
- [rollback-reuses-trace-ids](rollback-reuses-trace-ids.md): After a rollback of the store, a new trace got the ID of a lost one
- [rolling-move-to-bucket](rolling-move-to-bucket.md): Controllers without the bucket took its segments for lost
- [routed-source-behind-gateway-inconclusive](routed-source-behind-gateway-inconclusive.md): An inbound trace was inconclusive if the provider routes between the tenant's networks
- [routed-source-gives-no-traffic](routed-source-gives-no-traffic.md): A routed flow gave `no_traffic` if the receiving VM was given
- [rule-on-mark-bits-drops-traced-packets](rule-on-mark-bits-drops-traced-packets.md): A firewall rule on the agent's bits of `skb->mark` dropped marked packets
- [sctp-trace-panics-host-kernel](sctp-trace-panics-host-kernel.md): A trace panicked the host's kernel
- [second-cluster-keeps-collectors](second-cluster-keeps-collectors.md): A second cluster that refused API requests still served collectors
- [second-driver-discards-proven-loss](second-driver-discards-proven-loss.md): A second driver stored a verdict without the loss that the owner had proven
- [second-restart-crash-loop](second-restart-crash-loop.md): Two ordinary restarts left a controller that exited at every start
- [second-restore-drops-recovered](second-restore-drops-recovered.md): A second restore dropped what the first had recovered
- [second-router-called-off-path](second-router-called-off-path.md): The router of the destination's network was called off the path
- [second-rule-incident-never-sent](second-rule-incident-never-sent.md): The second incident of rules with one ID was never sent
- [second-source-nic-not-followed](second-source-nic-not-followed.md): The second of two source NICs with one address was not followed
- [server-first-denial-gives-no-loss](server-first-denial-gives-no-loss.md): "No replies were seen", although the server had sent before the first request
- [server-sends-first-voids-trace](server-sends-first-voids-trace.md): A healthy connection whose server sent first was inconclusive
- [shaper-loss-voids-counts-and-clears](shaper-loss-voids-counts-and-clears.md): A shaper's loss of offloaded buffers was cleared
- [shared-nat-counts-other-vms-packets](shared-nat-counts-other-vms-packets.md): A wildcard counted other VMs behind its NAT address
- [shared-nat-pair-limited-to-64-claims](shared-nat-pair-limited-to-64-claims.md): Only 64 VMs behind one NAT address could be traced to one server
- [shared-source-address-truncated](shared-source-address-truncated.md): An inbound trace watched only 8 of the NICs with its source address
- [short-flow-dead-link-beside-standby](short-flow-dead-link-beside-standby.md): A dead link was not named for a short flow beside a standby
- [short-sample-misses-paused-vm](short-sample-misses-paused-vm.md): A paused VM got `no_loss` if the sample took under 1 s
- [shortened-retention-late](shortened-retention-late.md): After the retention was shortened, old traces outlived it
- [silent-standby-invents-loss-at-next-hop](silent-standby-invents-loss-at-next-hop.md): A wildcard's counts missed packets at a healthy router behind a silent standby
- [slightly-lossy-link-not-named](slightly-lossy-link-not-named.md): A link that loses 2% of a flow with 50 connections is often not named
- [slow-arming-leaves-one-reply-mark](slow-arming-leaves-one-reply-mark.md): `no_loss` rested on one marked reply while a rule denied a fifth of them
- [slow-arming-voids-healthy-replies](slow-arming-voids-healthy-replies.md): Slow arming made the replies of healthy, running flows inconclusive
- [slow-link-pauses-large-sample](slow-link-pauses-large-sample.md): A healthy flow over a slow link was sometimes inconclusive
- [slow-member-answers-no-read](slow-member-answers-no-read.md): A controller behind a slow link often answered no read
- [slow-packets-behind-lost-ones](slow-packets-behind-lost-ones.md): Packets that were under way for 3 s were named as lost behind earlier losses
- [slow-store-test-counts-prefetch](slow-store-test-counts-prefetch.md): `TestSlowStoreGetsOneCopyOfEachWrite` failed now and then
- [slow-store-test-lowers-limit](slow-store-test-lowers-limit.md): `TestSubmissionsAreRefusedWhileTheStoreIsSlow` failed on busy cores
- [slow-trace-suspends-other-traces](slow-trace-suspends-other-traces.md): A slow trace suspended the other traces of its flow
- [slow-watermark-voids-counted-discards](slow-watermark-voids-counted-discards.md): A busy host's counted discards had no location
- [slowed-traces-end-with-small-samples](slowed-traces-end-with-small-samples.md): Slowed traces ended with small samples
- [small-cap-lossy-link-not-named](small-cap-lossy-link-not-named.md): With a cap of 40, a link that loses a third of the packets is not named
- [small-client-faults](small-client-faults.md): Four faults of `verify`, `batch`, incidents and the page
- [space-alarm-hides-collectors](space-alarm-hides-collectors.md): Under etcd's quota alarm, the status said that no collector runs
- [split-exceeds-transmit-recursion](split-exceeds-transmit-recursion.md): Splitting dropped every marked buffer on a deep stack of interfaces
- [split-omits-traces-from-backup](split-omits-traces-from-backup.md): A backup omitted unexpired traces of a segment that was split
- [split-overflows-ifb-queue](split-overflows-ifb-queue.md): The segments of split buffers overflowed a queue on an ifb interface
- [splitter-down-drops-buffers](splitter-down-drops-buffers.md): A stopped interface of the splitter dropped tenants' buffers
- [stacked-port-queue-loss-cleared](stacked-port-queue-loss-cleared.md): A queue below a VLAN port dropped packets that counted as delivered
- [stale-address-probe-blames-bystander](stale-address-probe-blames-bystander.md): Probes named the host of a VM that no longer has the source address
- [stale-dnat-gives-no-loss](stale-dnat-gives-no-loss.md): A stale DNAT rule gave `no_loss`
- [stale-forwarding-entry-blames-other-host](stale-forwarding-entry-blames-other-host.md): A stale forwarding entry sent the operator to a healthy host
- [stale-port-hides-migrated-vm](stale-port-hides-migrated-vm.md): A denied flow got `no_loss` after its VM had left a stale port behind
- [stale-port-hides-unwatched-migration](stale-port-hides-unwatched-migration.md): A `no_loss` covered the unwatched seconds of a migration
- [stalled-bucket-read-stops-cluster](stalled-bucket-read-stops-cluster.md): A stalled response of the bucket stopped every index
- [stalled-port-beside-busy-one](stalled-port-beside-busy-one.md): A stalled port was not detected while another traced flow had packets
- [stand-in-drops-duplicate-without-port](stand-in-drops-duplicate-without-port.md): `delivered_elsewhere` if a stand-in last hop duplicated a packet and dropped one copy
- [standby-gateway-blamed-for-flooded-copies](standby-gateway-blamed-for-flooded-copies.md): A standby gateway was named for flooded copies
- [standby-gives-untrue-reasons](standby-gives-untrue-reasons.md): A takeover by a standby gave the untrue reasons `unsampled_loss` and `hop_not_armed`
- [standby-on-path-blames-link](standby-on-path-blames-link.md): A standby that was also a later hop was not asked
- [standby-source-address-blames-link](standby-source-address-blames-link.md): After a failover, the healthy link from the standby was named
- [standby-with-damaged-marks-blames-link](standby-with-damaged-marks-blames-link.md): The link to the old switch was named if its standby got only damaged marks
- [standby-without-marks-blames-link](standby-without-marks-blames-link.md): The link to the old switch was named if its standby got no mark
- [status-reports-no-running-traces](status-reports-no-running-traces.md): A restarted controller reported no running traces
- [store-certificate-expires-without-alert](store-certificate-expires-without-alert.md): The client certificate for an external etcd expired without an alert
- [store-connects-to-revoked-peer](store-connects-to-revoked-peer.md): A revoked controller stayed a member of the store
- [stream-behind-nat-unwatched-after-30s](stream-behind-nat-unwatched-after-30s.md): Behind a NAT, a download was not sampled from 30 s after its last request
- [stream-of-unknown-backend](stream-of-unknown-backend.md): A wildcard got `no_loss` beside the stream of a backend without a marked request
- [stripped-marks-before-standby-counters](stripped-marks-before-standby-counters.md): A link was named for packets that a standby had received without their marks
- [stripped-marks-beside-an-outage](stripped-marks-beside-an-outage.md): Stripped marks were named as lost if their link had an outage at another time
- [stripping-link-before-a-migration](stripping-link-before-a-migration.md): A stripping link with jitter was named before a migration
- [stripping-link-named-before-protocol-1](stripping-link-named-before-protocol-1.md): A link that only strips marks was named if its receiver speaks protocol 1 and holds packets
- [subnet-broadcasts-blame-healthy-host](subnet-broadcasts-blame-healthy-host.md): A subnet's broadcasts named a healthy host
- [takeover-restarts-window-after-migration](takeover-restarts-window-after-migration.md): After a migration, a collector's restart started the window again
- [tc-index-mirror-drop-blames-host](tc-index-mirror-drop-blames-host.md): With `skb->tc_index`, a mirror's drop was blamed on a healthy host
- [tc-index-names-other-flows-rule](tc-index-names-other-flows-rule.md): With `skb->tc_index`, a denial named another flow's rule
- [tenant-overlay-invents-loss](tenant-overlay-invents-loss.md): A guest's own tunnel made the counts invent a loss
- [three-rare-wrong-answers](three-rare-wrong-answers.md): Three of 150,000 simulated schedules have a wrong answer
- [token-revoke-replaces-symlink](token-revoke-replaces-symlink.md): `token revoke` through a symbolic link succeeded, and the token stayed valid
- [trace-follows-vm-to-other-tenant](trace-follows-vm-to-other-tenant.md): A running trace followed its VM into another tenant
- [trace-outlives-nic-transfer](trace-outlives-nic-transfer.md): A trace marked and showed the packets of its NIC's or routed address's next tenant
- [trace-resolved-from-stale-inventory](trace-resolved-from-stale-inventory.md): A trace was resolved from an inventory that lacked an acknowledged update
- [truncated-token-file-lifts-limits](truncated-token-file-lifts-limits.md): An incomplete copy of the token file gave a limited token all tenants
- [truncated-wal-crash-loop](truncated-wal-crash-loop.md): A truncated log file passed the disk guard
- [ttl-filter-stalls-traced-flow](ttl-filter-stalls-traced-flow.md): A trace stopped a TCP flow at a TTL filter, and dropped its unmarked segments
- [twelve-connections-void-vm-trace](twelve-connections-void-vm-trace.md): Twelve connections voided the trace of a healthy VM
- [two-checks-were-weakened](two-checks-were-weakened.md): Two checks accepted more than before
- [two-denied-copies-name-no-acl](two-denied-copies-name-no-acl.md): No ACL was named if two copies of a packet were denied
- [two-old-disks-of-five](two-old-disks-of-five.md): Two old disks of five lost acknowledged writes
- [two-rare-schedules](two-rare-schedules.md): Two rare schedules have an untrue reason and a count that is one too high
- [unanswered-arp-gives-no-traffic](unanswered-arp-gives-no-traffic.md): A total outage became `no_traffic` once ARP failed
- [unarmed-switch-reported-as-incomplete-records](unarmed-switch-reported-as-incomplete-records.md): A switch that was not armed yet was said to have incomplete records
- [unenrolled-omits-replaced-authority](unenrolled-omits-replaced-authority.md): `--unenrolled` omitted the switches of a replaced enrolment authority
- [unenrolled-omits-revoked-switch](unenrolled-omits-revoked-switch.md): `enrolment token --unenrolled` omitted a switch whose key is revoked
- [unexpected-vlan-called-other-mac-address](unexpected-vlan-called-other-mac-address.md): An unexpected VLAN tag was called a wrong Ethernet address
- [unguarded-store-faults](unguarded-store-faults.md): Faults that the disk guard and the checksums do not cover
- [unlisted-destination-called-mark-lost](unlisted-destination-called-mark-lost.md): A wrong tunnel destination was called a removed mark
- [unlisted-gateway-gives-no-loss](unlisted-gateway-gives-no-loss.md): A gateway that the inventory lacks dropped half of a flow with `no_loss`
- [unlisted-source-advises-lower-rate](unlisted-source-advises-lower-rate.md): An unlisted tunnel source was called discarded records
- [unlisted-standby-blames-link](unlisted-standby-blames-link.md): A standby that the inventory did not list named the link
- [unlisted-underlay-blames-link](unlisted-underlay-blames-link.md): An omitted underlay interface made a healthy link lose packets
- [unmarked-branch-voids-healthy-wildcard](unmarked-branch-voids-healthy-wildcard.md): Connections on an unmarked branch counted as missing
- [unproven-packets-wait-for-deadline](unproven-packets-wait-for-deadline.md): A trace without any outcome waited for its deadline
- [unrelated-mark-rule-suspends-host](unrelated-mark-rule-suspends-host.md): An unrelated rule on `skb->mark` stopped tracing on its host
- [unreported-sampler-seems-paused](unreported-sampler-seems-paused.md): A first hop that had not reported was said to have paused
- [unrouted-subnet-gives-no-loss](unrouted-subnet-gives-no-loss.md): A flow to a detached subnet of the tenant gave `no_loss`
- [unsampled-loss-for-lossless-reroute](unsampled-loss-for-lossless-reroute.md): `unsampled_loss` at a healthy router after a brief detour
- [unsubscribed-switch-discards-records](unsubscribed-switch-discards-records.md): A switch that no collector had subscribed to discarded its records
- [until-later-than-since](until-later-than-since.md): `--since 23:00 --until 23:30` listed 24.5 hours
- [untrue-no-traffic](untrue-no-traffic.md): `no_traffic` for a live flow whose first hop was stalled
- [untrue-reasons-from-late-packets](untrue-reasons-from-late-packets.md): `unsampled_loss` and `mark_lost` for packets that were only late
- [update-nic-lost-update](update-nic-lost-update.md): Concurrent `inventory update nic` commands undid each other
- [update-nic-replaces-central-gateway](update-nic-replaces-central-gateway.md): A migration replaced a NIC's central gateway
- [update-of-100-nics-refused-at-full-size](update-of-100-nics-refused-at-full-size.md): An update of 100 NICs was refused at full size
- [upgrade-drops-stored-wording](upgrade-drops-stored-wording.md): Verdicts changed when a controller of 0.3.0 archived them
- [upgrade-hides-decomposed-notes](upgrade-hides-decomposed-notes.md): Filters missed traces that 0.2.0 had indexed
- [upgrade-invents-collector-outage](upgrade-invents-collector-outage.md): An upgrade gives a running trace an outage that never happened
- [upgrade-refuses-group-columns](upgrade-refuses-group-columns.md): Inventory files with a column such as `security_group` were refused
- [upgrade-steps-stop-cluster](upgrade-steps-stop-cluster.md): The upgrade steps could stop a cluster
- [upgrade-under-space-alarm](upgrade-under-space-alarm.md): A rolling upgrade stalled under etcd's space alarm
- [upgrade-voids-incident-keys](upgrade-voids-incident-keys.md): The keys of grouped incidents changed with the upgrade
- [user-space-datapath-not-refused](user-space-datapath-not-refused.md): A user-space datapath was refused only with `--ovn`
- [verdict-reveals-other-tenants-vm](verdict-reveals-other-tenants-vm.md): A limited token read another tenant's VM name, private address and rules
- [verify-accepts-hidden-loss](verify-accepts-hidden-loss.md): `verify` accepted an export whose proven drop was replaced by an invented cause
- [versioned-bucket-keeps-traces](versioned-bucket-keeps-traces.md): A versioned bucket kept every trace
- [virtual-ip-shows-other-tenants-acl](virtual-ip-shows-other-tenants-acl.md): A limited token read another tenant's ACL
- [vm-trace-follows-no-replies](vm-trace-follows-no-replies.md): A trace of a VM followed no reply of short connections
- [vouch-deletes-archived-traces](vouch-deletes-archived-traces.md): Recovery from an old disk lost archived traces, and deleted their last copy
- [vxlan-port-healthy-flow-unproven](vxlan-port-healthy-flow-unproven.md): A healthy flow through a VXLAN port was `records_incomplete`
- [vxlan-port-mismatch-blames-underlay](vxlan-port-mismatch-blames-underlay.md): Different VXLAN ports blamed the underlay
- [wait-for-loss-ignores-outage-of-many-connections](wait-for-loss-ignores-outage-of-many-connections.md): An outage between two marks of a wildcard gave no_loss
- [wait-for-loss-misses-start](wait-for-loss-misses-start.md): `--wait-for-loss` was blind for its first 12 s
- [wait-for-loss-spends-cap-after-loss](wait-for-loss-spends-cap-after-loss.md): `--wait-for-loss` spent its cap after a short loss
- [wait-outlives-tenant-change](wait-outlives-tenant-change.md): `hoptrace watch` kept waiting after its token had lost the trace's tenant
- [waiting-get-stale](waiting-get-stale.md): A read that waited for the verdict missed late records
- [waits-stay-at-hung-controller](waits-stay-at-hung-controller.md): Waits stayed at a hung controller behind a load balancer
- [watch-reports-reachable-switch-as-silent](watch-reports-reachable-switch-as-silent.md): Progress called a switch silent that another collector reached
- [weakened-checks-restored](weakened-checks-restored.md): Four tests had lost checks
- [webhook-secret-change-loses-events](webhook-secret-change-loses-events.md): A change of the secret lost webhook events
- [webhook-skips-verdicts-after-vouch](webhook-skips-verdicts-after-vouch.md): A webhook skipped verdicts after a true vouch
- [webhook-stuck-at-rate-limit](webhook-stuck-at-rate-limit.md): A rate-limited webhook never advanced
- [webhook-tenant-read-as-number](webhook-tenant-read-as-number.md): A webhook for tenant 004711 got the verdicts of tenant 2505
- [wildcard-hides-denied-download](wildcard-hides-denied-download.md): A wildcard got `no_loss` while a stream, half of the server's packets, was denied
- [wildcard-matches-every-nic](wildcard-matches-every-nic.md): `tcp * -> IP` was refused for a VM with several NICs
- [wildcard-shows-foreign-backend-address](wildcard-shows-foreign-backend-address.md): A wildcard showed the address of another tenant's backend
- [wildcard-source-ignores-own-network](wildcard-source-ignores-own-network.md): `no_traffic` for `* -> server` while a client of the same network was denied
- [window-end-has-no-reply-marks](window-end-has-no-reply-marks.md): No reply was marked in the last tenth of a window
- [window-not-spread-over-backends](window-not-spread-over-backends.md): A window sampled a load balancer's replies for only a quarter of its time
- [window-restarts-with-gateway](window-restarts-with-gateway.md): With two gateways, each restart of an agent started an idle trace's window again
- [withdrawn-oidc-key-serves](withdrawn-oidc-key-serves.md): A withdrawn OIDC key served for 15 minutes while the provider failed
- [write-only-controller-stalls-archive](write-only-controller-stalls-archive.md): A controller that could write but not read stayed the archiver
- [xdp-on-bond-blames-link](xdp-on-bond-blames-link.md): XDP on a bond was not refused, and its drops named the link
- [xfrm-and-flows-read-mark-bits](xfrm-and-flows-read-mark-bits.md): An xfrm policy or a flow of Open vSwitch changed a marked packet's fate
