issue: 'The status page can omit a stalled reader or drift, and gives false start times for second stalls and grouped outages.'
failure: '(first look|second stall|restart|paused rollout|grouped outage): wrong; expected'
