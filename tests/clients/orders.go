// Does what orders.py does in its plain mode, with the go-redis that Debian packages.
//
// That is version 5, which gives up on a call after the same 3 s as later versions, but does not send it again. So a
// call that times out is printed as `late`.
package main

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"gopkg.in/redis.v5"
)

func place(client *redis.Client, tag, shape, order string, number int) error {
	if shape == "single" {
		return client.HIncrBy(tag+"orders", order, 1).Err()
	}
	pipeline := client.Pipeline()
	if shape == "transaction" {
		pipeline = client.TxPipeline()
	}
	defer pipeline.Close()
	pipeline.HIncrBy(tag+"orders", order, 1)
	if shape == "strict" {
		// Behind a backlog each of these waits for its key, and together they take too long.
		pipeline.Process(redis.NewCmd("MESH", "READS", "STRICT"))
		for crate := 20 * number; crate < 20*number+20; crate++ {
			pipeline.StrLen(fmt.Sprint(tag, "crate:", crate))
		}
		pipeline.Process(redis.NewCmd("MESH", "READS", "MERGED"))
	} else {
		pipeline.StrLen(tag + "manifest")
	}
	commands, err := pipeline.Exec()
	for _, command := range commands {
		if isTimeout(command.Err()) {
			return command.Err()
		}
	}
	return err
}

func isTimeout(err error) bool {
	var network net.Error
	return errors.As(err, &network) && network.Timeout()
}

func main() {
	client, tag := redis.NewClient(&redis.Options{Addr: "127.0.0.1:" + os.Args[1]}), os.Args[2]
	var isOver atomic.Bool
	var clerks sync.WaitGroup
	for _, shape := range []string{"single", "pipeline", "transaction", "strict"} {
		clerks.Add(1)
		go func(shape string) {
			defer clerks.Done()
			for number := 0; !isOver.Load(); number++ {
				order, outcome := fmt.Sprintf("go-redis/plain/%s/%d", shape, number), "ok"
				if err := place(client, tag, shape, order, number); isTimeout(err) {
					outcome = "late"
				} else if err != nil {
					outcome = "failed"
				}
				fmt.Println(outcome, order)
				time.Sleep(10 * time.Millisecond)
			}
		}(shape)
	}
	io.Copy(io.Discard, os.Stdin)
	isOver.Store(true)
	clerks.Wait()
}
