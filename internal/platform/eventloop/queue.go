package eventloop

import "slices"

// queue is a FIFO that reuses its storage. The zero value is empty.
type queue[Element any] struct {
	elements   []Element
	firstIndex int
}

func (queue *queue[Element]) isEmpty() bool { return queue.firstIndex == len(queue.elements) }

func (queue *queue[Element]) getLength() int { return len(queue.elements) - queue.firstIndex }

func (queue *queue[Element]) getFirst() Element { return queue.elements[queue.firstIndex] }

// getPrefix returns at most maxLength elements, which are valid until the next change.
func (queue *queue[Element]) getPrefix(maxLength int) []Element {
	return queue.elements[queue.firstIndex:min(queue.firstIndex+maxLength, len(queue.elements))]
}

func (queue *queue[Element]) pushLast(element Element) {
	queue.elements = append(queue.elements, element)
}

func (queue *queue[Element]) popFirst() Element {
	first := queue.getFirst()
	queue.firstIndex++
	if 2*queue.firstIndex >= len(queue.elements) {
		queue.elements = slices.Delete(queue.elements, 0, queue.firstIndex)
		queue.firstIndex = 0
	}
	return first
}

func (queue *queue[Element]) popLast() Element {
	lastIndex := len(queue.elements) - 1
	last := queue.elements[lastIndex]
	queue.elements = slices.Delete(queue.elements, lastIndex, lastIndex+1)
	return last
}
