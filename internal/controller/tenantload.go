package controller

import (
	"math"
	"sync"
	"time"
)

const (
	// A tenant with less than lightTenantShare of the load is light.
	lightTenantShare = 0.01
	// The load is that of the last one to two loadPeriod.
	loadPeriod = 5 * time.Second
	// noiseFactor is the standard deviations by which the count of a light tenant may exceed its share by chance.
	noiseFactor = 5
)

// exceedsLightShare reports whether tenantCount of totalCount traces are too many for a light tenant.
func exceedsLightShare(tenantCount, totalCount int) bool {
	expectedCount := lightTenantShare * float64(totalCount)
	return float64(tenantCount) > expectedCount+noiseFactor*math.Sqrt(expectedCount+1)
}

// tenantLoad counts the recent submissions to this controller by tenant, refused ones included. The zero value is ready for use.
type tenantLoad struct {
	mutex             sync.Mutex // Guards the fields below.
	periodStart       time.Time
	current, previous periodCounts
}

type periodCounts struct {
	totalCount     int
	countsByTenant map[string]int
}

// addSubmission reports whether tenant, with this submission, exceeds the share of a light tenant.
func (l *tenantLoad) addSubmission(now time.Time, tenant string) (isHeavy bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if elapsed := now.Sub(l.periodStart); elapsed >= loadPeriod {
		if l.previous = l.current; elapsed >= 2*loadPeriod {
			l.previous = periodCounts{}
		}
		l.periodStart, l.current = now, periodCounts{countsByTenant: map[string]int{}}
	}
	l.current.totalCount++
	l.current.countsByTenant[tenant]++
	return exceedsLightShare(l.current.countsByTenant[tenant]+l.previous.countsByTenant[tenant], l.current.totalCount+l.previous.totalCount)
}
