package localrun

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

const coordinatorPort = "7400"

// valueTable is the server of the first machine, through which the machines share their progress and their results.
// A PUT sets a value once, and a GET waits for it.
type valueTable struct{ values sync.Map }

type sharedValue struct {
	once  sync.Once
	isSet chan struct{}
	data  []byte
}

func (t *valueTable) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	stored, _ := t.values.LoadOrStore(request.URL.Path, &sharedValue{isSet: make(chan struct{})})
	value := stored.(*sharedValue)
	if request.Method == http.MethodPut {
		if data, err := io.ReadAll(request.Body); err == nil {
			value.once.Do(func() { value.data = data; close(value.isSet) })
		}
		return
	}
	select {
	case <-value.isSet:
		_, _ = writer.Write(value.data) // The client retries.
	case <-request.Context().Done():
	}
}

func (r *peakRun) getCoordinatorAddress() string {
	return net.JoinHostPort(r.Layout[0].Host, coordinatorPort)
}

// callCoordinator retries until ctx is done, since machines start in any order.
func (r *peakRun) callCoordinator(ctx context.Context, method, key string, body []byte) (data []byte, err error) {
	err = wait.NewBackoff(100*time.Millisecond, 2*time.Second).Retry(ctx, func() bool {
		request, _ := http.NewRequestWithContext(ctx, method, "http://"+r.getCoordinatorAddress()+"/"+key, bytes.NewReader(body))
		response, err := http.DefaultClient.Do(request)
		if err == nil {
			defer response.Body.Close()
			data, err = io.ReadAll(response.Body)
		}
		return err == nil
	})
	if err != nil {
		return nil, fmt.Errorf("%s %s: %w", method, key, context.Cause(ctx))
	}
	return data, nil
}

func (r *peakRun) putValue(ctx context.Context, key string, value any) error {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(value)
	if err == nil {
		_, err = r.callCoordinator(ctx, http.MethodPut, key, encoded.Bytes())
	}
	return err
}

func (r *peakRun) getValue(ctx context.Context, key string, value any) error {
	data, err := r.callCoordinator(ctx, http.MethodGet, key, nil)
	if err != nil {
		return err
	}
	return gob.NewDecoder(bytes.NewReader(data)).Decode(value)
}

// waitForMachines returns the time at which every required machine had reached stage.
// A positive timeout limits how long the coordinator waits for the others.
func (r *peakRun) waitForMachines(ctx context.Context, stage string, timeout time.Duration) (reachedAt time.Time, err error) {
	if r.machine.isRequired() {
		err = r.putValue(ctx, stage+"/"+r.machine.Host, true)
	}
	if r.isCoordinator() {
		deadline := time.Now().Add(cmp.Or(timeout, math.MaxInt64))
		for _, machine := range r.Layout {
			if machine.isRequired() && !machine.isLost {
				machine.isLost = r.waitForMachine(ctx, stage, machine, max(time.Until(deadline), time.Second)) != nil
			}
		}
		if err == nil {
			r.Logger.Info("stage ended", "stage", stage)
			err = r.putValue(ctx, stage, time.Now())
		}
	}
	if err == nil {
		err = r.getValue(ctx, stage, &reachedAt)
	}
	return reachedAt, err
}

// waitForMachine logs a machine that holds up the others.
func (r *peakRun) waitForMachine(ctx context.Context, stage string, machine *Machine, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer time.AfterFunc(resultTimeout, func() { r.Logger.Info("waiting", "stage", stage, "host", machine.Host) }).Stop()
	return r.getValue(ctx, stage+"/"+machine.Host, nil)
}
