package source

import "context"

type answerObserverKey struct{}

// ObserveAnswers returns a context whose calls of the source call onAnswer after each request that the source has
// answered, also with a missing object. A refusal or a timeout is no answer. onAnswer must be safe for concurrent use.
func ObserveAnswers(ctx context.Context, onAnswer func()) context.Context {
	return context.WithValue(ctx, answerObserverKey{}, onAnswer)
}

// ReportAnswer calls the onAnswer of ObserveAnswers, if ctx has one.
func ReportAnswer(ctx context.Context) {
	if onAnswer, isObserved := ctx.Value(answerObserverKey{}).(func()); isObserved {
		onAnswer()
	}
}
