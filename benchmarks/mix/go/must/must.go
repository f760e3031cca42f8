// Package must ends the program on an error that it cannot go on from.
package must

import "log"

func Do(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func Get[T any](value T, err error) T {
	Do(err)
	return value
}
