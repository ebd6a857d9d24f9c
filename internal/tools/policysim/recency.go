package policysim

import "iter"

const noVideo VideoIndex = -1

// recencyLists is a set of doubly linked lists of videos, each from the oldest
// to the newest. A video is in at most one list, and every operation is O(1).
type recencyLists struct {
	links  []recencyLink // by video
	lists  []recencyList
	ledger *ledger
}

type recencyLink struct {
	older, newer VideoIndex
	list         int8 // noList if the video is in none
}

const noList = -1

type recencyList struct {
	oldest, newest VideoIndex
	replicaBytes   int64
}

func newRecencyLists(ledger *ledger, listCount int) *recencyLists {
	r := &recencyLists{links: make([]recencyLink, len(ledger.videos)), lists: make([]recencyList, listCount), ledger: ledger}
	for index := range r.links {
		r.links[index].list = noList
	}
	for index := range r.lists {
		r.lists[index] = recencyList{oldest: noVideo, newest: noVideo}
	}
	return r
}

func (r *recencyLists) getList(video VideoIndex) int {
	return int(r.links[video].list)
}

// getOldest returns noVideo if list is empty.
func (r *recencyLists) getOldest(list int) VideoIndex {
	return r.lists[list].oldest
}

// getBytes returns the fast bytes that the videos of list take in one region.
func (r *recencyLists) getBytes(list int) int64 {
	return r.lists[list].replicaBytes
}

// iterateLists yields the videos of each list from the oldest. The loop may remove the yielded video.
func (r *recencyLists) iterateLists(lists ...int) iter.Seq[VideoIndex] {
	return func(yield func(VideoIndex) bool) {
		for _, list := range lists {
			for video := r.getOldest(list); video != noVideo; {
				next := r.links[video].newer
				if !yield(video) {
					return
				}
				video = next
			}
		}
	}
}

// pushNewest moves video to the end of list.
func (r *recencyLists) pushNewest(list int, video VideoIndex) {
	r.removeVideo(video)
	target := &r.lists[list]
	r.links[video] = recencyLink{older: target.newest, newer: noVideo, list: int8(list)}
	if target.newest == noVideo {
		target.oldest = video
	} else {
		r.links[target.newest].newer = video
	}
	target.newest = video
	target.replicaBytes += r.ledger.getReplicaBytes(video)
}

// removeVideo removes video from its list, if it is in one.
func (r *recencyLists) removeVideo(video VideoIndex) {
	link := r.links[video]
	if link.list == noList {
		return
	}
	source := &r.lists[link.list]
	if link.older == noVideo {
		source.oldest = link.newer
	} else {
		r.links[link.older].newer = link.newer
	}
	if link.newer == noVideo {
		source.newest = link.older
	} else {
		r.links[link.newer].older = link.older
	}
	source.replicaBytes -= r.ledger.getReplicaBytes(video)
	r.links[video].list = noList
}
