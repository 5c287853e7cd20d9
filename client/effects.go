package client

// effects is the work that was decided under dispatcher.mutex, and that its holder does after
// releasing it. So no goroutine waits for another's encoding, system call or callback.
type effects struct {
	// Attempts are linked by call.nextAttempt, and results by call.nextResult.
	firstAttempt, lastAttempt *call
	firstResult, lastResult   *call
	tasks                     []func()
}

// addAttempt lends call's request to the effects until it is encoded for call.connection.
func (e *effects) addAttempt(call *call) {
	call.referenceCount.Add(1)
	if call.sender, call.nextAttempt = &call.connection.sender, nil; e.firstAttempt == nil {
		e.firstAttempt = call
	} else {
		e.lastAttempt.nextAttempt = call
	}
	e.lastAttempt = call
}

func (e *effects) addResult(call *call) {
	if e.firstResult == nil {
		e.firstResult = call
	} else {
		e.lastResult.nextResult = call
	}
	e.lastResult = call
}

// addTask needs a task that does not block.
func (e *effects) addTask(task func()) { e.tasks = append(e.tasks, task) }

func (e *effects) run() {
	e.sendAttempts()
	for _, task := range e.tasks {
		task()
	}
	for call := e.firstResult; call != nil; call = call.nextResult {
		call.releaseReference()
	}
}

// sendAttempts encodes all attempts before it flushes any, so those of one connection share a batch.
func (e *effects) sendAttempts() {
	unflushed := make([]*sender, 0, 4)
	for next := e.firstAttempt; next != nil; {
		call := next
		call.Request.SetWriteID(&call.writeID)
		if call.sender.enqueueRequest(call.Request, call.RequestBytes, call.deadline, call.SentAt) {
			unflushed = append(unflushed, call.sender)
		}
		call.Request.SetWriteID(nil)
		next = call.nextAttempt
		call.releaseReference()
	}
	for index, sender := range unflushed {
		if index < len(unflushed)-1 {
			go sender.flush()
		} else {
			sender.flush()
		}
	}
}

// unlock releases the mutex, and then runs the effects. So a callback may submit again.
func (d *dispatcher) unlock() {
	decided, mustResetTimer := d.effects, d.updateWakeTime()
	d.effects = effects{}
	d.mutex.Unlock()
	if mustResetTimer {
		d.timer.reset()
	}
	decided.run()
}
